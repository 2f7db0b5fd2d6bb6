# Multiscale cleaning diverged in fields of 30 degrees

State: fixed.

Found by: [the trials of joined cleaning](../joined-cleaning.md). The guide stated it as a limit.

**How it showed.** With `--multiscale` on joined sub-bands, eight of twelve simulated fields of 30 to 45 degrees diverged. The run warned, and gave an image with up to 28 times the noise.

**Cause.** Where it was traced, the widest Gaussians ran away on one side of the image. One corner took 407 Jy in a round, in a sky of about 25. An array is foreshortened towards the horizon, so many more of its baselines are short there than the central PSF says. A wide Gaussian is then several times as bright as minor cycles expect, and each round overshoots.

**Tried and undone.** In 10b3ad35, a field of 20 degrees or more got only the smallest Gaussian, of three beams. These are errors over the thermal noise, on the simulator's `wide` array.

| seed | degrees | before | a floor under the PSF's transform, 25 times higher | only the smallest |
|---|---|---|---|---|
| 3 | 30 | 4.04 | 2.49, and diverged | 1.02 |
| 6 | 45 | 1.33 | 1.23, and diverged | 1.15 |
| 9 | 36 | 23.8 | | 1.85 |
| 10 | 30 | 2.45 | | 1.13 |
| 14 | 36 | 7.41 | | 1.02 |
| 15 | 40 | 27.7 | | 7.48 |
| 16 | 36 | 2.10 | | 1.06 |

With the two smallest Gaussians, seed 9 still diverged. Seeds 14 to 16 were drawn after the choice. Seeds 9, 10 and 15 use up their 12 major cycles, and say so.

The fit of diffuse sources needs a second Gaussian, so it was not made there. An independent review showed that a field of 21 degrees, which had never diverged, then kept 8.9 Jy of a diffuse 11, with no warning.
That is worse than a divergence which the run reports.

**Fix.** In a field of over 0.1 radians, each round reads 512 baselines. At each place it finds how each has shrunk, and from the central PSF how much brighter that makes each Gaussian. In the fields that had diverged, the widest was 3 to 57 times too bright somewhere.
A Gaussian is used only where that factor is under 1.5. The fit of diffuse sources is as it was. These are errors over the thermal noise, with natural weights.

| seed | before | points alone | fluxes divided by the factor | now |
|---|---|---|---|---|
| 6 | 17.7 | 1.15 | 1.18 | 1.15 |
| 9 | 16.7 | 1.41 | 1.37 | 1.37 |
| 10 | 6.03 | 1.21 | 1.20 | 1.18 |
| 14 | 7.41 | 1.02 | 5.66 | 1.02 |
| 15 | 14.8 | 1.59 | 1.33 | 1.45 |
| 16 | 5.37 | 1.03 | 1.02 | 1.02 |

Fifteen new skies each had two diffuse sources, in low fields of 15 to 40 degrees. Two went from 73 and 520 to 1.55 and 1.19, with 100 and 98% of their flux. Twelve changed by 2% at most, or improved. In the last, [points diverge too](slow-divergence-is-kept.md).

radler's multiscale also diverged on one band, in seeds 9 and 15. It has one mask for all its scales, so Clark's CLEAN takes over where the factor passes 4.
A limit of 2 was tried first. It made three skies with factors of about 3.2 worse, by 1.3 to 2.3 times, since radler had not diverged there. The limit of 4 was chosen on these same skies.

**Test.** `tests/science/test_convergence.py::test_gaussians_do_not_diverge_in_a_field_that_reaches_towards_the_horizon`.

**Cost.** In such a field, each multiscale round reads the coordinates of up to 32 chunks. Diffuse emission near the horizon is cleaned with points.
