# Small arrays ended with more error than the release gave them

State: partly fixed. Found by: [the trial of harm](../no-harm-trial.md#after-the-fixes-for-crowded-skies), in which 25 of 300 skies were over 5% worse than at 513317c5.

**The wrong guess.** Of the 25, 22 had made fewer reads, so we suspected [the floor on cleaning](small-image-is-cleaned-below-its-noise.md). Turning each change off by itself showed two causes, and that the floor is the lesser.
Figures are the image's rms error, in units of the naturally weighted noise. Seeds lack their first five digits, 34086.

| seed | antennas | 513317c5 | before | no floor | no limit on steps | first fix | now |
|---|---|---|---|---|---|---|---|
| 013 | 10 | 1.46 | 1.59 | 1.60 | 1.45 | 1.45 | 1.45 |
| 020 | 39 | 2.74 | 3.04 | 3.01 | | 2.77 | **as before** |
| 035 | 7 | 1.48 | 1.57 | 1.53 | 1.52 | 1.46 | 1.52 |
| 045 | 13 | 1.51 | 1.65 | 1.62 | 1.52 | 1.62 | 1.52 |
| 147 | 5 | 6.39 | 9.55 | | 5.91 | 8.65 | 5.91 |
| 156 | 7 | 0.95 | 1.08 | | 0.96 | 0.96 | 0.96 |
| 166 | 25 | 1.45 | 1.64 | | | 1.45 | **as before** |
| 197 | 11 | 6.03 | 6.93 | | 6.07 | 6.10 | 6.07 |
| 207 | 13 | 1.16 | 1.33 | | | 1.19 | |
| 209 | 11 | 1.54 | 1.94 | | 1.54 | 1.54 | 1.54 |
| 278 | 8 | 0.93 | 1.11 | | 0.97 | 0.98 | 0.97 |
| 279 | 8 | 2.58 | 2.90 | | 2.58 | 2.58 | 2.58 |
| 284 | 6 | 30.7 | 33.7 | | | 30.1 | |
| 003 | 43 | 4.79 | 6.85 | 4.65 | | 4.67 | |

**Cause.** [The limit on the directions' steps](crowded-sky-diverges.md) shortens every mixture of the sky's parts whose eigenvalue is over 1. On n baselines any two parts overlap by about 1 / sqrt(n), whatever the array's shape.
So with ten antennas nearly every step was shortened. The gains then settled more slowly than the model, which kept their errors. A core's overlap is the same in every interval, and is what diverged.

**The first fix** multiplied the shortening by the share of all the squared overlaps that chance does not explain. It failed two tests, where the limit does good.
Beside a transmitter on a Y of 20 antennas the image had 12 times the noise for 4, in two draws, and an extended variable source on 32 antennas kept 0.84 of its changes for 0.92. In both, one pair of parts overlaps by two or three times the power of chance, and the mean over all pairs hides that.

**The second** let the limit begin where the pair that overlaps most exceeds chance. That left seeds 045, 147, 278 and 279 as bad as before. Fading it out between 19 antennas and 13 mended those, but then a flare beside a transmitter on 14 antennas lost its gains.

**Fix.** No measure of the overlaps told where the limit helps, but the number of antennas does. An interval with 13 or fewer takes whole steps, as at the release, and any other is limited as before. That number was chosen from these skies and tests.
Seeds 020 and 166 have more antennas, and so still pay for the limit.

**Seed 003** had a third cause, which is older. New gains raised the peak from 4.8 to 7.6 sigmas while the noise stood still at 1.8 times the thermal noise. That passed for a peak that cleaning cannot lower, so the run ended, and lost to cleaning alone.
Above the thermal noise, a peak that has just risen by over 43% now gets a round. Another draw of its noise had ended at 4.55 without this.

**Scatter between draws of the noise**, for draws 0 to 3 of one sky:

| seed | 513317c5 | first fix |
|---|---|---|
| 209 | 1.54, 1.89, 1.86, 1.78 | 1.54, 1.89, 1.86, 1.79 |
| 045 | 1.51, 1.56, 1.60, 1.50 | 1.62, 1.71, 1.64, 1.55 |
| 147 | 6.39, 7.10, 6.30, 7.36 | 8.65, 8.23, 6.33, 8.28 |
| 278 | 0.93, 0.91, 0.94, 0.96 | 0.98, 0.95, 0.99, 1.01 |
| 039 | 1.27, 1.29, 1.29, 1.30 | 1.37, 1.37, 1.38, 1.36 |

So 209 was mostly a lucky draw. Draws differ by 2 to 10% rms. Seed 147 is diffuse emission on five antennas, where even the true gains give 10.0.

**What the floor costs, and keeps costing.** Without the floor, seeds 002, 039, 067, 123, 133, 178 and 216 have the release's errors again. Those runs cleaned far into the noise: seed 216 left a residual of 0.24 of the thermal noise, and reported 0.21 as the image's.
What a model takes of the noise is smoothed by the restoring beam, so that image had 0.45 of the thermal noise between its sources. It now has 0.74, and seed 123 has 0.79 for 0.47. Their fluxes and positions are the same, and they need 17 to 21 reads for 27 to 34.
That is beyond the scatter, but it is the fix itself, and so stays. The gains that 036 and 123 give up were fitted to data with no errors.

**The five that were left** were then run with four draws of the noise each.

| seed | 513317c5 | now |
|---|---|---|
| 020 | 2.74, 2.03, 2.80, 3.28 | 3.02, 2.85, 2.70, 3.26 |
| 166 | 1.45, 1.37, 1.34, 1.27 | 1.64, 1.38, 1.35, 1.28 |
| 221 | 0.96, 1.05, 1.26, 1.16 | 1.02, 1.08, 1.28, 1.18 |
| 250 | 1.12, 1.06, 1.24, 1.16 | 1.17, 1.15, 1.28, 1.18 |
| 086 | 1.13, 1.23, 1.10, 1.33 | 1.36, 1.41, 1.23, 1.56 |

The first four differ by less than the scatter between draws. Seed 086 does not. It keeps no gains in either version, so the loss is plain cleaning's, as with the floor's other cases.

**Tests.** `test_a_small_array_solves_as_fast_as_if_its_parts_did_not_overlap` in `tests/science/test_crowded_skies.py`, and
`test_a_peak_that_new_gains_have_bared_is_cleaned_although_the_noise_stands_still` in `tests/workflows/test_thinning.py`.
