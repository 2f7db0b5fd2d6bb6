# An error in a routine call to a worker failed a run, or ended every coordinator

Scripts: `second-look/worker-error-fails-a-finished-run`, `second-look/worker-error-stops-every-coordinator`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A worker could not start a thread as it freed a finished pass, and the run failed. Another raised `MemoryError` in its speed test, and each coordinator that adopted it ended.

**Cause.** Callers of such methods expected only the loss of the worker, so any other exception passed into the run or the coordinator.

**Fix.** They all go through `WorkerFleet.command`, which retires a worker that raises. So does `collect`, which had the same fault.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_worker_that_raises_in_a_routine_call_is_replaced`

**Cost.** One such error costs the worker, with the unsaved work of its facets.
