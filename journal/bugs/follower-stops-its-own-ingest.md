# A run that followed an ingest kept the room that the ingest needed

Scripts: `core/follower-stops-its-own-ingest`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The ingest got 503 for ever, because the room was kept for a queued run, which waited for ever for the seal. The store stayed half empty.

**Cause.** A run that works in batches keeps room for nine images. That was granted without a look at the chunks still to come, and was then held against them.

**Fix.** A run works in batches only if they fit beside what its ingest has announced, and otherwise waits for the seal with room for one image. An upload may also take the room of runs that await its own ingest, since those cannot end before it does.

**Test.** `tests/service/test_users.py::test_an_ingest_is_not_held_back_by_the_room_of_a_run_that_awaits_it`, and the test after it.

**Cost.** Submitting such a run reads the queue and the ingest's counts.

**What is left.** If an ingest has announced no size, or has sent nothing yet, its chunks and the batches can together fill the store. Both then wait for room, as for any full store.
