# A run that waited to be tried alone shut small runs out

Scripts: `suspected-run-blocks-the-queue`, `suspect-shuts-out-urgent-runs`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** After a rolling restart, two long runs were suspected of killing their workers. One was cleared, and the other waited for the whole of its pass. A small run behind them was still queued after 150 s.

**Cause.** Admission stopped at a suspect that could not be alone. Nothing overtook it, and no run was asked to make way for it.

**Fix.** A waiting suspect is treated like a run that finds no memory. Small runs overtake it while it waits for a large one, and large runs make way for it by the usual rules. Nothing starts while a suspect is on trial, as before.
An independent tester then found that urgent runs and other owners' large ones still waited, since a suspended run was owed its place back. A suspect now queues by its rank.

**Test.** `tests/scheduler/test_placement.py::test_a_suspect_waits_to_be_alone_as_any_run_waits_for_memory` and `tests/scheduler/test_sharing.py::test_a_suspect_holds_up_no_run_that_ranks_before_it`.

**Cost.** A large run may now be suspended for a suspect's trial. A suspect may wait behind runs that came after it.
