# A following run can stop an ingest that is sent in step with its own

Scripts: none. State: open.

Found by: an independent review of commit 39f09263. 61a1122a, which kept a follower only one image's room, completes the same case.

**How it shows.** One sender pushed `obs` and `band2` in turn, and a clean followed `obs`. A chunk of `band2` got 503 with 105 of 148 MB free, so `obs` was never sealed. Cancelling the run, or making room, lets both go on.

**Cause.** A follower gives its room back only to the Stokes parameters of the data that it follows. Nothing tells the service that two other names have one sender.

**Why it is not fixed.** Any ingest of the same owner could be allowed to take the room. But an unrelated one would then take what the followed ingest needs, which `test_an_ingest_is_not_held_back_by_the_room_of_a_run_that_awaits_it` forbids. That was weighed by reading, and no fix was built.

**Test.** `tests/service/test_users.py::test_nor_is_an_ingest_that_is_sent_in_step_with_it` is expected to fail for `band2`.
