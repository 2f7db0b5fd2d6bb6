# A polynomial took the wing of a line near the band's end

State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** With `--fit-order`, a line near an end of the band kept 84% of its flux, where 61a1122a had kept 98%. At high orders some pixels also got false lines of hundreds of sigmas there.

**Cause.** [Bins went back into a loose fit](fit-order-makes-lines-out-of-noise.md) unless each was six sigmas clear by itself, so the fit climbed the line's outer wing. The closest bin went first, but a loose fit is as close to a line's peak as to any other bin. It then passed through the line, and took the band's end for one.

**Fix.** A clear bin keeps its neighbours out, and its wings for as long as they are above their noise. The first bin to go back is the one that leaves the least to be explained by lines.

These are 16 points with a Gaussian line of 100 sigmas, a tenth of the band wide, in smoothed noise. Each cell has the share of the flux that was kept, and the highest false line in sigmas.

| planes, order | from the end | 61a1122a | before | now |
|---|---|---|---|---|
| 12, 1 | 10% | 100%, 4 | 89%, 5 | 100%, 4 |
| 16, 2 | 10% | 98%, 5 | 88%, 5 | 98%, 5 |
| 32, 2 | 10% | 100%, 4 | 92%, 4 | 100%, 4 |
| 16, 3 | 10% | 97%, 8 | 89%, 5 | 91%, 4 |
| 32, 3 | 10% | 100%, 5 | 92%, 5 | 97%, 5 |
| 32, 5 | 10% | 114%, 15 | 83%, 6 | 60%, 6 |
| 16, 3 | 17% | 98%, 38 | 98%, 49 | 98%, 5 |
| 32, 5 | 17% | 103%, 652 | 79%, 256 | 96%, 5 |
| 64, 5 | 17% | 86%, 150 | 78%, 172 | 96%, 6 |

Keeping only the neighbours out left 91% of a line of 30 sigmas in 32 planes at order 2, where the wings give 96%. Ordering the bins by the sum of absolute misses left 71% of one of 10 sigmas in 24 planes, against 89%.

**Test.** In `tests/cubes/test_fitting.py`, `test_a_line_near_an_end_of_the_band_keeps_its_wings` and `test_a_fit_does_not_pass_through_a_line_and_take_the_bands_end_for_one`.

**Cost.** A line that reaches the last plane cannot be told from a polynomial if it is faint or the order is high, so the guide asks for it to be named. One of 10 sigmas there keeps up to 12% less than in 61a1122a at orders 2 and 3. At order 5 it left a false line of 38 sigmas in one trial.
