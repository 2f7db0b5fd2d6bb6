# A polynomial bent through a broad line

Script: `fit-order-eats-a-broad-line-in-mid-band`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A bright, flat line in 15 of 64 planes kept 17 to 36% of its flux after `--fit-order` 2, 3 or 4.

**Cause.** The first, robust fit was by least absolute deviations, from least squares. With three terms or more that passes through such a line, so the misses were of the line's size and nothing was left out.

**Fix.** From order 2 up, each pixel is also fitted without every broad run of the band, and without every two narrower ones. The trial that is closest to three quarters of the bins replaces the first fit if it is 10,000 times likelier, so noise is fitted as before.
These are the shares of 600 random spectra that lost over 10% of a line of 300 sigmas, or 25% of one of 20, in under a quarter of the band.

| planes, order | one line, 300 | one line, 20 | two lines, 300 | two lines, 20 |
|---|---|---|---|---|
| 64, 3 | 10% before, 0 now | 11%, 0 | 2%, 0 | 12%, 1% |
| 64, 5 | 49%, 0 | 53%, 0 | 26%, 1% | 46%, 4% |
| 32, 4 | 25%, 0 | 26%, 0 | 4%, 0 | 9%, 0 |
| 16, 5 | 29%, 1% | 39%, 18% | 0, 0 | 8%, 8% |

In the last row ten planes' worth of freedom must tell a line from six terms, and the fit that bends is often as likely as the true one. Keeping a line's neighbours in the fit there gained little, and was dropped.

**Test.** `tests/cubes/test_fitting.py::test_a_broad_line_keeps_its_flux_anywhere_in_the_band_at_any_order`

**Cost.** From order 2 up, the fit takes about four times as long.
