# A run withheld its progress, and said that it had lost none

Scripts: none. State: fixed.

Found by: an independent review of commit 54157aa3.

**How it showed.** Until an upgraded run had been planned afresh, its `progress` was null and its `lost_progress` was 0. A paused run stayed so.

**Cause.** Only `progress` knew that the run must begin again.

**Fix.** Both come from `Run.progress_to_regain`.

**Test.** `tests/service/test_stored_requests.py::test_a_run_that_has_yet_to_begin_again_says_how_much_it_has_lost`

**Cost.** None.
