# A polynomial dims a line that touches the band's end

State: open. It is worse than at 61a1122a.

Found by: the measurements of [an earlier fix](fit-order-eats-the-wing-of-a-line-near-the-end.md).

**How it shows.** A Gaussian line is a tenth of the band wide, and lies a tenth of the way along it. These are the shares of its flux that `--fit-order` keeps, in 144 pixels.

| planes, order | height in sigmas | 61a1122a | now |
|---|---|---|---|
| 16, 2 | 10 | 95% | 82% |
| 24, 2 | 10 | 93% | 75% |
| 16, 3 | 100 | 101% | 90% |
| 32, 5 | 100 | 98% | 59% |
| 64, 5 | 100 | 92% | 75% |

**Cause.** [Bins go back into a loose fit](fit-order-makes-lines-out-of-noise.md) unless they stand clear of its noise. The fit is loosest at the end, so the line's outer wing goes back, and the fit climbs it.

**Fix.** None yet. Name such a line with `--line-channels`.

**Test.** `tests/cubes/test_fitting.py::test_a_line_that_touches_the_bands_end_keeps_its_flux` is expected to fail.
