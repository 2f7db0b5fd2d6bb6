# A polynomial dims a line that touches the band's end

State: fixed, by [inferring the line's wing](#the-wing-is-inferred). A faint line that peaks in the last plane is a stated limit.

Found by: the measurements of [an earlier fix](fit-order-eats-the-wing-of-a-line-near-the-end.md).

**How it showed.** A Gaussian line is a tenth of the band wide, and lies a tenth of the way along it. `--fit-order` kept as little as 59% of its flux, where 61a1122a had kept 98% on average.

**Cause.** [Bins go back into a loose fit](fit-order-makes-lines-out-of-noise.md) unless they stand clear of its noise. A bin on the line's flank often went first. The fit then overshot the last plane, which passed for a second line of the opposite sign.

**First fix.** In choosing the bin, a miss at the band's end that is opposite to a line in that half of the band counts five times. At first any line counted, and a review found that opposite lines at the two ends were then lost. Each cell has the mean share of the flux that was kept in 144 pixels, the rms error of that share, and the highest error in sigmas.

| planes, order | height in sigmas | 61a1122a | before | then |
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

| planes, order | height in sigmas | its peak, along the band | 61a1122a | before | then |
|---|---|---|---|---|---|
| 16, 2 | 10 | 0 | 4% | 87% | 11% |
| 24, 2 | 10 | 0 | 0 | 69% | 1% |
| 32, 5 | 100 | 0 | 9% | 32% | 9% |
| 32, 5 | 30 | 0 | 34% | 100% | 100% |
| 16, 2 | 10 | 4% | 10% | 95% | 95% |
| 32, 5 | 100 | 4% | 16% | 100% | 100% |
| 32, 5 | 30 | 10% | 71% | 1% | 3% |

Asking only that the cause have 2 to 4 sigmas did as well on the third row, but made about 18 of 700 random profiles worse, where this makes 3. The ratio alone let one fit climb a bright line again.

**Cost of those two.** 18 of 288,000 pixels of pure noise passed 5.5 sigmas, where 6 had. The highest in any trial had 8 sigmas.

## The wing is inferred

The last plane still went back into the fit with the line's wing in it, and a line of 10 sigmas kept 87%. This page then said that the spectrum could not decide that, which was wrong.
61a1122a left the plane out. That has no bias, but the polynomial swings, which is also how it made lines from noise. There is a third way: the rest of the line tells how much wing the plane holds.

`science/end_lines.py` fits each suspect pixel with the polynomial and each of about 900 symmetrical profiles, from Gaussian to flat. The mean profile, by the posterior, is taken from the spectrum before the final fit.
That fit leaves out the same bins as before, so a profile's errors matter only in the bins that went back. The line must have 5 sigmas in all, or 6 if the last bin has over 0.3 of its peak.

These are 20 new seeds, drawn once after the last tuning, with the same line in each of 144 pixels. Each cell has the mean share of the flux that was kept, and the rms error of that share.

| planes, order | height in sigmas | its peak, along the band | 61a1122a | 513317c5 | now |
|---|---|---|---|---|---|
| 16, 2 | 10 | 10% | 96%, 39% | 87%, 20% | 100%, 25% |
| 24, 2 | 10 | 10% | 91%, 23% | 90%, 17% | 103%, 20% |
| 16, 3 | 100 | 10% | 101%, 15% | 90%, 12% | 99%, 7% |
| 32, 5 | 100 | 10% | 100%, 51% | 93%, 7% | 98%, 4% |
| 64, 5 | 30 | 10% | 34%, 80% | 90%, 15% | 103%, 7% |
| 64, 5 | 100 | 10% | 92%, 25% | 94%, 6% | 103%, 4% |
| 32, 5 | 100 | 4% | 98%, 35% | 44%, 57% | 99%, 14% |
| 16, 2 | 10 | 4% | 89%, 27% | 34%, 67% | 34%, 67% |
| 32, 5 | 30 | 0 | 97%, 46% | -10%, 110% | -10%, 110% |

A single point in smoothed noise is harder. With the first row's line, over 60 seeds, the three versions keep 72, 69 and 94%. With the last two rows' they keep 44, 23 and 34%, and 35, 0 and 21%.

The later fix stands. These are the pixels of pure noise that pass 6 sigmas in any plane, among a million, and the highest of them.

| planes, order | 61a1122a | 513317c5 | now |
|---|---|---|---|
| 12, 2 | 5,191, 23 | 4, 6.4 | 5, 7.1 |
| 16, 3 | 39,026, 57 | 3, 6.3 | 4, 9.5 |
| 32, 5 | 76,687, 478 | 9, 6.7 | 10, 6.7 |
| 64, 5 | 205, 9.2 | 16, 7.2 | 17, 7.6 |

**Lines of other shapes.** Each row has 100 random lines of 10 to 300 sigmas that touch the end, in 16 to 64 planes at orders 1 to 5. These were used in tuning. A line is better or worse if its rms error has changed by over 3% of its flux.

| profile | mean error, 513317c5 and now | rms error | better, worse | the worst change |
|---|---|---|---|---|
| Gaussian | -14%, -3% | 17%, 10% | 39, 1 | 8% |
| flat | -1%, +1% | 5%, 5% | 6, 7 | 26% |
| two horns | -5%, -1% | 10%, 10% | 5, 10 | 36% |
| a lopsided Gaussian | -14%, -2% | 18%, 16% | 21, 11 | 58% |
| two blended Gaussians | -8%, -5% | 12%, 12% | 6, 9 | 23% |
| P Cygni | -2%, -1% | 3%, 4% | 0, 4 | 25% |
| Lorentzian, whose wings fill the band | -44%, -35% | 45%, 37% | 52, 1 | 14% |

| attempt | why it was dropped |
|---|---|
| The polynomial of the joint fit is the answer | Flat profiles won too often, and took both wings for continuum: a line of 30 sigmas kept 91%, where 513317c5 kept 97% |
| A profile is taken whenever chi squared is acceptable | A broad Gaussian and a bent polynomial passed for 13 to 17 P Cygni profiles. It must now beat leaving the bins out, by Akaike's criterion |
| A bin that is left out costs 1, not 2 | Only 1 P Cygni profile was worse, but the bright lines at order 5 kept 94 to 95% |
| A profile may be at most 1.5 times the highest miss | The line at 4% of 32 planes kept 44% again |
| A line needs only 4 sigmas | The first row kept 106 to 108%, since noise that looked like a wing was chosen |

**Cost.** The error of a faint line in one pixel rises from 20 to 25%, as the bias goes. About one irregular line in ten gets worse. The fit of pure noise takes up to about half as long again.

**What is left.** The lines of the last two rows are only 5.7 and 6.6 sigmas from a polynomial, in all their planes together. That is the height of the noise's peaks in a large image, and a fit that takes such a peak for a line magnifies it two to five times.
61a1122a kept them, and so made lines from noise in up to 8% of all pixels. Name such a line with `--line-channels`.

**Tests.** In `tests/cubes/test_fitting.py`: `test_a_line_that_touches_the_bands_end_keeps_its_flux`, and for the first two fixes `test_a_fit_of_high_order_does_not_climb_a_line_that_touches_the_bands_end` and `test_a_line_that_peaks_in_the_last_plane_is_seldom_lost`.

## Smoothed noise

An independent review found that this fix made false lines from Hanning-smoothed noise, since it took the bins to be independent. With 32 planes and order 3, 47 pixels of 22,500 stood over 6 sigmas, where 513317c5 had 1.
The fit now measures the correlation r between neighbouring bins about each pixel, and a profile must stand (1 + r) / (1 - r) times higher. That gave 1 again. Independent bins have r under 0, and are treated as before.
What a true line at the band's end keeps in smoothed data was not measured.
