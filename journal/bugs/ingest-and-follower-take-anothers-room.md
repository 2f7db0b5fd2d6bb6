# An ingest took its follower's room, and the follower then took another user's

Scripts: none. State: fixed.

Found by: an independent review of commit 31f90192, which caused it.

**How it showed.** With no fault, another user's accepted run waited for the store for ever.

**Cause.** So that [a follower could not stop its own ingest](follower-stops-its-own-ingest.md), uploads were allowed to take its room. Nothing told the follower, which went on to write all that it had been granted.

**Fix.** [Nobody borrows](../one-account.md). If an upload lacks only the room of its followers' batches, it marks those runs. Each deletes its batches, keeps the room for one image, and waits for the seal. A disk that something else has filled costs no batch.

**Test.** `tests/service/test_users.py::test_an_ingest_and_its_follower_together_take_no_other_runs_room` and `tests/simulation/test_room.py::test_a_follower_gives_its_batches_room_to_its_ingest`

**Cost.** Such a run repeats its work after the seal, and its progress is null until it has caught up. A paused one keeps its stored batches until it is resumed.
