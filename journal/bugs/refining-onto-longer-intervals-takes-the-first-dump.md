# Refining gains in longer intervals gave each interval its first dump's gains

Scripts: `refining-onto-longer-intervals-takes-the-first-dump`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** Gains for each of twelve dumps were refined in one interval. The table had the first dump's gains for the whole hour, and left a misfit of 0.294 where a plain solve leaves 0.094. Its summary said 0.0002.
A self-calibration with `--cycle 2:seconds=24h` did the same in that cycle's first solve, which left 0.269 and said 0.0000.

**Cause.** Gridders corrected each dump by its own old gains, so the step was about 0. The facet added that step to the old gains at the interval's start.

**Fix.** Both now start from one table, `ChainTable.constant_within`, which has one solution in each new interval. That is the mean of the unflagged old ones that the interval meets, or of 64 of them if there are more.
It is the old table itself if each new interval lies within an old one, as in the default cycles. The script's misfit is now 0.094, and its summary says 0.084. The self-calibration's are 0.121 and 0.103.

**Test.** `tests/operations/test_refine.py::test_gains_are_refined_in_intervals_that_join_several_of_theirs` and the one after it.

**Cost.** If such a pass also makes a residual image, it corrects its data twice, since the image is of the gains as they were given. A worker keeps up to 16,384 of the means.

**What is left.** Refining gains that have several bands, or a chain with other channels, is still accepted, and then fails with a sentence that says why.
