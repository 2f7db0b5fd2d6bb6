# A polynomial made lines out of noise

Scripts: `fit-order-makes-lines-out-of-noise`, `fit-order-now-bends-through-a-gaussian-line`. State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** `--fit-order` made false lines of 27 sigmas from noise in 16 planes at order 3, and of 72 in 32 planes at order 5. Beside a Gaussian line in 48 planes it made some of 75. They lay in the first and last planes. 61a1122a has both, but [trial fits](fit-order-eats-a-broad-line-in-mid-band.md) had added a way to the second.

**Cause.** A few bins tell a pixel's noise poorly, so some pixels took the band's end for a clear line. All the pixels within 12 then left those bins out. Nothing bounded the noise of a polynomial that was carried beyond its data.

**Fix.** Where the fit would be noisier than a bin that it lacks, that bin goes back in, unless it is six sigmas from the fit with both noises counted. Bins go back one at a time, the closest first, so that a line's neighbours steady the fit before the line is judged. The sigma is the greater of the pixel's own and the geometric mean within 12 pixels. The scripts now reach 6.2, 5.4 and 5.5 sigmas.

These are the highest errors in sigmas among 64 x 64 pixels of smoothed noise, before and after. The last column is the share of flat lines of 20 sigmas, nearly a quarter of the band wide, that lost over a quarter of their flux. Each was in a single pixel, which is the hardest case.

| planes, order | noise alone | with a line of 260 sigmas and its sidelobes | faint lines lost |
|---|---|---|---|
| 12, 2 | 21, 4.8 | 6.4, 5.7 | 0, 0 |
| 16, 3 | 29, 4.9 | 7.8, 5.1 | 4%, 5% |
| 16, 5 | 345, 5.5 | 41, 10 | 33%, 37% |
| 24, 4 | 56, 5.0 | 11, 8.7 | 3%, 3% |
| 32, 5 | 48, 5.2 | 20, 5.1 | 6%, 7% |
| 64, 5 | 6.5, 4.7 | 5.5, 4.7 | 7%, 8% |

A polynomial can still pass for a faint line in few planes, as the guide says. In 12 planes at order 2, one pixel of 4,096 lost 6 of a line's 20 sigmas, both before and after.

**Test.** `tests/cubes/test_fitting.py::test_a_fit_makes_no_false_lines_from_noise_or_beside_a_true_one`

**Cost.** The fit takes up to about a third longer at high orders, and slightly more faint lines are lost.
