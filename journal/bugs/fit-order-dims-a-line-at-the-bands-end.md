# A polynomial dims a line that touches the band's end

State: partly fixed. The spectrum cannot decide what is left.

Found by: the measurements of [an earlier fix](fit-order-eats-the-wing-of-a-line-near-the-end.md).

**How it showed.** A Gaussian line is a tenth of the band wide, and lies a tenth of the way along it. `--fit-order` kept as little as 59% of its flux, where 61a1122a had kept 98% on average.

**Cause.** [Bins go back into a loose fit](fit-order-makes-lines-out-of-noise.md) unless they stand clear of its noise. A bin on the line's flank often went first. The fit then overshot the last plane, which passed for a second line of the opposite sign.

**Fix.** In choosing the bin, a miss at the band's end that is opposite to a line in that half of the band counts five times. At first any line counted, and a review found that opposite lines at the two ends were then lost. Each cell has the mean share of the flux that was kept in 144 pixels, the rms error of that share, and the highest error in sigmas.

| planes, order | height in sigmas | 61a1122a | before | now |
|---|---|---|---|---|
| 16, 2 | 10 | 98%, 39%, 7 | 85%, 21%, 4 | 87%, 19%, 4 |
| 24, 2 | 10 | 95%, 20%, 5 | 87%, 23%, 7 | 91%, 16%, 4 |
| 16, 3 | 100 | 102%, 13%, 27 | 91%, 12%, 26 | 91%, 12%, 26 |
| 32, 5 | 100 | 99%, 35%, 108 | 62%, 41%, 145 | 93%, 7%, 10 |
| 64, 5 | 30 | 36%, 75%, 71 | 69%, 42%, 67 | 90%, 12%, 6 |
| 64, 5 | 100 | 90%, 23%, 79 | 75%, 29%, 79 | 94%, 6%, 9 |

**Tried in vain.** We judged each on Gaussian, flat and P Cygni profiles, at four distances from the end.

| attempt | why it was dropped |
|---|---|
| The last bin goes back first, always or if it is within three sigmas | A line of 100 sigmas that peaks there kept nothing at order 5 in 32 planes, instead of 68% |
| Misses of the rarer sign count three times, wherever they are | P Cygni profiles got errors of 27 sigmas instead of 7 |
| Three sigmas keep a bin out if the doubted bins together are clearly no polynomial | It changed nothing: such a fit passes through the whole line |

**A line that peaks in the last plane** was then lost more often than at 61a1122a, for two reasons. Noise of the opposite sign passed for the cause of an overshoot, so a cause of under 3 sigmas now explains only a miss of up to 20 times its size. And at low orders only the last bin was loose, so it alone could go back. The bins further in are now offered too.
These are the shares of 3,600 pixels in which the line's flux erred by over a half.

| planes, order | height in sigmas | its peak, along the band | 61a1122a | before | now |
|---|---|---|---|---|---|
| 16, 2 | 10 | 0 | 4% | 87% | 11% |
| 24, 2 | 10 | 0 | 0 | 69% | 1% |
| 32, 5 | 100 | 0 | 9% | 32% | 9% |
| 32, 5 | 30 | 0 | 34% | 100% | 100% |
| 16, 2 | 10 | 4% | 10% | 95% | 95% |
| 32, 5 | 100 | 4% | 16% | 100% | 100% |
| 32, 5 | 30 | 10% | 71% | 1% | 3% |

Asking only that the cause have 2 to 4 sigmas did as well on the third row, but made about 18 of 700 random profiles worse, where this makes 3. The ratio alone let one fit climb a bright line again.

**What is left.** The last plane goes back with the line's wing in it, which costs the 6 to 13% above. A line that peaks in the last plane is lost if it is under six sigmas of the fit that lacks it: at order 5 in 32 planes, one of 30 sigmas keeps nothing.
Such a spectrum is as close to a polynomial as noise is in some pixels of any image. 61a1122a kept that line on average, with a scatter of 38%, and for the same reason made lines of 72 sigmas from noise. Name such a line with `--line-channels`, as the guide has always asked.

**Test.** In `tests/cubes/test_fitting.py`, `test_a_fit_of_high_order_does_not_climb_a_line_that_touches_the_bands_end`. `test_a_line_that_peaks_in_the_last_plane_is_seldom_lost` has the second fix. `test_a_line_that_touches_the_bands_end_keeps_its_flux` asks for 4%, and is still expected to fail.

**Cost.** Since the second fix, 18 of 288,000 pixels of pure noise pass 5.5 sigmas, where 6 did. The highest in any trial had 8 sigmas.
