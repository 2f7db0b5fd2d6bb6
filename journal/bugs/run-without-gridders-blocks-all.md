# A run that no gridder could take held the facet workers' memory

Scripts: `cluster/run-without-gridders-blocks-all`. State: fixed.

**How it showed.** Another user's urgent run was still queued after 75 s.

**Cause.** Admission counted drained gridders, and a run that had begun no unit was never asked to make way.

**Fix.** Only gridders that are staying count, and a run that none can take uses up its turn like any other.

**Test.** `tests/scheduler/test_sharing.py::test_a_run_that_no_gridder_can_take_makes_way`

**Cost.** None.
