# A run that no gridder could take held the facet workers' memory

Scripts: `cluster/run-without-gridders-blocks-all`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Another user's urgent run was still queued after 75 s.

**Cause.** Admission counted drained gridders, and a run that had begun no unit was never asked to make way.

**Fix.** Only gridders that are staying count. A pass that has begun no unit, and that none can take, is suspended, and waits for
a gridder while it holds nothing.

**Test.** `tests/simulation/test_waiting.py::test_a_run_that_no_gridder_can_take_holds_no_memory`

**Cost.** None.
