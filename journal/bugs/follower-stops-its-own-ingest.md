# A run that followed an ingest kept the room that the ingest needed

Scripts: `core/follower-stops-its-own-ingest`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The ingest got 503 for ever, because the room was kept for a queued run, which waited for ever for the seal. The store stayed half empty.

**Cause.** A run that works in batches keeps room for nine images. That was granted without a look at the chunks still to come, and was then held against them.

**Fix.** A run works in batches only if they fit beside what its ingest has announced, and otherwise waits for the seal with room for one image. If the ingest needs their room all the same, [the run gives its batches up](ingest-and-follower-take-anothers-room.md).

**Test.** `tests/service/test_users.py::test_an_ingest_is_not_held_back_by_the_room_of_a_run_that_awaits_it`, and the test after it.

**Cost.** Submitting such a run reads the queue and the ingest's counts.
