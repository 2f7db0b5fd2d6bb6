# Near an edge, the restored image was not the model convolved with the beam

State: fixed. No release had it.

Found by: an independent test of the promises.

**How it showed.** Around a point of over 500 sigmas within seven pixels of an edge, the restored image differed from its residual plus its convolved model by up to 3.3 sigmas. The promise had been weakened to allow that.

**Cause.** Such a point is [held by a lopsided kernel](bright-point-near-the-edge.md), which was designed only for the scales that the baselines see. Its error grows steeply beyond them, where the restoring beam still shows it. Restoring drew over that error, and left it in the model.

**Fix.** Restoring, the promise and the audit are again those of 61a1122a. The design of a lopsided kernel now counts its error under the restoring beam too, so the stored model is itself right.
These are errors over the thermal noise, by the weight of that error. The weight is 300.

| seed | 0 | 1 | 30 | 1,000 | drawn over |
|---|---|---|---|---|---|
| 931023 | 1.42 | 1.09 | 0.87 | 0.89 | 0.78 |
| 904200 | 2.41 | 2.16 | 1.30 | 0.86 | 2.25 |
| 931002 | 6.19 | 5.00 | 2.70 | 2.55 | |
| 941022 | 2.77 | | 2.02 | 1.57 | 1.52 |
| 941057 | 10.1 | | 5.04 | 4.03 | 2.17 |

**Test.** `tests/science/test_convergence.py::test_a_point_beside_the_edge_is_restored_without_the_ripples_of_its_lopsided_kernel` now checks the promise as well. `test_a_very_bright_point_beside_the_last_pixel_is_cleaned_to_the_noise` was an expected failure, and passes.

**Cost.** With a weight of 100, two of 24 new skies were over 5% better than when they were drawn over, and three were worse. Those three are still better than at 61a1122a: 1.8, 1.5 and 4.2, against 2.8, 2.4 and 10.1.
