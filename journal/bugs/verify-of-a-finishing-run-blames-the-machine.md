# Verifying a run as it completed blamed a sound machine

Scripts: `verify-of-a-finishing-run-blames-the-machine`. State: fixed.

Found by: an independent tester of the second opinions.

**How it showed.** With no fault, 8 of 12 runs that were verified as they completed got 503: "This node finds run R damaged, but URL finds it sound".

**Cause.** Every problem was taken for damage, even that a run has no result yet. [The other node](misreading-api-calls-sound-data-damaged.md) looked a moment later.

**Fix.** Another node is asked only if the run was complete in the record that was verified. Of any other run, it could only repeat that a result is missing.

**Test.** `tests/service/test_second_opinions.py::test_a_run_that_has_no_result_yet_is_not_called_damaged`.

**Cost.** None.

**What is left.** Damage that is listed for an unfinished run is one node's word. The client asks a second node itself.
