# Multiscale cleaning diverged in fields of 30 degrees

State: fixed.

Found by: [the trials of joined cleaning](../joined-cleaning.md). The guide stated it as a limit.

**How it showed.** With `--multiscale` on joined sub-bands, eight of twelve simulated fields of 30 to 45 degrees diverged. The run warned, and gave an image with up to 28 times the noise.

**Cause.** Where it was traced, the widest Gaussians ran away on one side of the image. One corner took 407 Jy in a round, in a sky of about 25. An array is foreshortened towards the horizon, so many more of its baselines are short there than the central PSF says. A wide Gaussian is then several times as bright as minor cycles expect, and each round overshoots.

**Fix.** A field of 20 degrees or more gets only the smallest Gaussian, of three beams. Self-calibration already treats fields from that width otherwise, and narrower ones are cleaned as before. These are errors over the thermal noise, on the simulator's `wide` array.

| seed | degrees | before | a floor under the PSF's transform, 25 times higher | now |
|---|---|---|---|---|
| 3 | 30 | 4.04 | 2.49, and diverged | 1.02 |
| 6 | 45 | 1.33 | 1.23, and diverged | 1.15 |
| 9 | 36 | 23.8 | | 1.85 |
| 10 | 30 | 2.45 | | 1.13 |
| 14 | 36 | 7.41 | | 1.02 |
| 15 | 40 | 27.7 | | 7.48 |
| 16 | 36 | 2.10 | | 1.06 |

With the two smallest Gaussians, seed 9 still diverged. Seeds 14 to 16 were drawn after the choice. Seeds 9, 10 and 15 use up their 12 major cycles, and say so.

**Test.** `tests/science/test_convergence.py::test_gaussians_do_not_diverge_in_a_field_that_reaches_towards_the_horizon`

**Cost.** Diffuse emission in such a field takes more iterations. The fit of diffuse sources needs a second Gaussian to find them, so it is not made there.
