# A following cube's estimate of its scratch stopped the cube, or another ingest

Scripts: none. State: fixed.

Found by: an independent review of [the fix that added the estimate](grants-that-miss-the-need.md).

**How it showed.** A cube that needed 25 MB waited for ever after the seal, since its estimate had filled its owner's quota. And one sender's Q, U and V got 503, while a cube that followed I kept their room.

**Cause.** The quota was asked for what the plan added to the estimate, with no credit if it was smaller. Only the followers of the very observation that was refused gave room back.

**Fix.** The plan's charge replaces the estimate. Any ingest of the same owner takes an estimate back. Batches had the same fault, and are now dropped for any Stokes parameter of their data.

**Test.** In `tests/simulation/test_room.py`: `test_a_following_cube_does_not_wait_for_quota_that_only_its_estimate_takes` and `test_a_following_cube_has_room_for_its_scratch_unless_its_ingest_needs_it`.
In `tests/service/test_users.py`: `test_nor_is_an_ingest_that_is_sent_in_step_with_it`.

**Cost.** An unrelated ingest of the same owner that fills the store took a cube's scratch room too, until [one rule replaced both](follower-stops-an-ingest-in-step.md).
