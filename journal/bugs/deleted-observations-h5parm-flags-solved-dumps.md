# An H5parm flagged solved dumps whose times wandered

Scripts: `deleted-observations-h5parm-flags-solved-dumps`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** Gains of a part of a deleted observation were exported. DP3 flagged the first and the last solved dump, if the set's times wandered by 4 ms.

**Cause.** [The flagged entries](h5parm-corrects-unsolved-times.md) lay a millisecond outside the solved times, and DP3 looks gains up on an even grid.

**Fix.** They lie 0.2 s outside, or half the least gap between two intervals if that is less.

**Test.** `tests/formats/test_h5parm.py::test_solved_dumps_of_a_deleted_observation_keep_their_gains_though_times_wander`

**Cost.** With one interval, and the observation deleted, a dump within 0.1 s of it takes its gains.
