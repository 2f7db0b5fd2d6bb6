# Multiscale cleaning diverged in fields of 30 degrees

State: open.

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
That is worse than a divergence which the run reports. A fix should judge each Gaussian by how the array is foreshortened across the field, and not by the field's width.

**Test.** `tests/science/test_convergence.py::test_gaussians_do_not_diverge_in_a_field_that_reaches_towards_the_horizon` is expected to fail.
