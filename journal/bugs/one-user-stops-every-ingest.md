# One user's small uploads stopped all others

Scripts: `security/one-user-stops-every-ingest`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Another user had no chunk acknowledged in 40 s.

**Cause.** All uploads queued at one lock, which each held for all its chunks, and one user could have 64 in that queue. His
160,000 windows made each turn long.

**Fix.** The lock is taken for one chunk at a time, behind a lock for each owner. The bound on a body's members also limits the
windows of a declaration to about 20,000.

**Test.** `tests/service/test_fair_turns.py::test_a_chunk_waits_for_none_of_the_requests_that_another_owner_has_queued`

**Cost.** None.
