# A branch with no cycles erased a flare that its parent had kept

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** A flare of 0.15 Jy was absent from the image of `selfcal --from RUN --cycles 0`, with no warning, though that run was complete and had kept it. It was noticed in seed 11090, during [the trial of branches](branch-keeps-wandering-gains.md).

**Cause.** The image of the outliers is judged beside the noise of the last round of cleaning. Such a branch has had no round, so it never made that image, and rejected the outliers unseen.

**Fix.** It takes the noise of the round whose model it has copied.

**Test.** `tests/science/test_no_harm.py::test_a_branch_with_no_cycles_keeps_a_flare`

**Cost.** One more read of the data in such a branch, unless the outliers are few or its parent has shown that they hold no source. The workflow has the new field `inherited_noise`.

**What is left.** A branch of an earlier version's branch knows no noise if it begins from the very model that its parent copied, and still does not look.
