# Gains could settle on a far source, and the trials in one process could not show it

Scripts: none. State: fixed.

Found by: an independent tester of self-calibration.

**How it showed.** On a cluster with one facet, `Case.random(12089)` kept its gains. Its fluxes were 87% off and its error was 102 sigmas, where cleaning alone had 32% and 82. The same case passed in `tests/science/test_no_harm.py`.

**Cause.** There were two.

- Only the coordinator added `gridded_weight` to a step's statistics. So runs in one process never made the PSF again after gains had flagged samples, and from there took other steps than a cluster. The coordinator's other statistics are timings, sizes and counts of its own work, and no workflow reads them.
- On the cluster's path the gains settled on the far source, with phases of 60 degrees where the truth is 30. The PSF's sidelobes within the image were low, so those did not look like a far shift. The residual fell sixfold, which excused sources that had lost 22% of their brightness, and new ones that were 47% invented.

**Fix.** `Operation.conclude` gives the statistics to the coordinator and to `tests/support/inline.py` alike. For this case both now give the same errors, to every digit.

A run gives up its gains if sources have been both lost and invented by over a tenth, a source was found outside the image, the phases exceed 34 degrees, and the delays allow a far shift (`safeguards._may_have_caught_a_far_source`).

The case is chaotic. It failed at `2144a2c`, and later changes sent it along another path, on which the gains do not settle. So the rule was tried on `2144a2c`, where it turns the ruined image into that of cleaning alone. It rests on that one case.
Asking instead whether the gains had wandered at any time did not catch it: only one of its solves beside sources outside changed them by over 0.25 radians.

**Test.** `tests/science/test_no_harm.py::test_the_psf_is_made_again_without_the_samples_that_gains_flag`, and `tests/workflows/test_comparison.py::test_gains_that_settle_may_not_replace_the_sources_by_one_from_outside`, which has that run's figures. Two tests in `tests/operations/test_residual.py` list a step's statistics, and now name this one too.

**Cost.** True gains that meet all those conditions are given up, unless the image has the sources of a `--model` in proportion. The rule took no gains in 62 cases with a far source and errors of 40 to 60 degrees, of which 42 had a band of 1% and 20 had this array and sky. Two of them [came to harm in other ways](lower-residual-worse-image.md).
