# A test gave the API half a second to notice 64 closed connections

Scripts: none. State: fixed, in the test.

Found by: the full suite, on a busy machine.

**How it showed.** `test_uploads_beyond_the_budget_are_told_to_retry_and_other_calls_go_on` failed once under load.

**Cause.** It fills the budget with 64 stalled uploads, closes them, and at once sends a chunk that must be accepted at the first try. That chunk waits 0.5 s for room, and a starved API need not have seen a close by then.
It is then told to retry, which is right. No other step of the test waits for room that it must get.

**Fix.** The test waits until the API's metrics count all 65 uploads as ended, and then sends the chunk once, as before. Stalled uploads are ended after 600 s and the wait gives up after 120, so only the close can end them.
The test used to need one of the 64 to end, and now needs all.

**Test.** `tests/service/test_limits.py::test_uploads_beyond_the_budget_are_told_to_retry_and_other_calls_go_on`

**Cost.** None.
