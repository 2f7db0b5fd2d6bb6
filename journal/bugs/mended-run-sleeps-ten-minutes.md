# A suspended run slept for ten minutes after its lost chunk had been sent again

Scripts: `state/mended-run-sleeps-ten-minutes`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The scrub was clean, and the run still said that it waited for the lost object.

**Cause.** The coordinator asked only for the lost key, but a chunk that is sent again is stored under another.

**Fix.** `MissingObjectError` carries the replacement's key too, and the coordinator asks for both.

**Test.** `tests/simulation/test_store_faults.py::test_a_run_resumes_soon_after_its_lost_chunk_is_sent_again`

**Cost.** None.
