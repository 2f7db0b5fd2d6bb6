# A small run waited behind a large one

Scripts: none. State: fixed.

Found by: a rehearsal of the true run.

**How it showed.** Beside the true run, the median small run took an estimated 82 s.

**Cause.** Its units were handed out before any gridder had been lent to it, and so queued behind long ones.

**Fix.** [Gridders are lent first](../pacing.md#small-runs).

**Test.** `tests/coordinator/test_large_cluster.py::test_small_runs_do_not_wait_for_the_long_units_of_a_large_one`
