# Some runs were granted too much room, or too little

Scripts: none. State: fixed.

Found by: independent reviews of [the one account](../one-account.md). None lost data or changed an answer.

| how it showed | cause | fix |
|---|---|---|
| A cube of noise kept 210 MB against a quota of 110 | Its finer planes were granted room and charged, but the quota was not asked again | The one place that extends a grant asks the quota for whatever passes the run's charge |
| An admin's clean of perhaps 1,057 MB was paused at 0.3% in a store of 900. Everyone was then refused, with 883 MB free | A run that might not fit was granted all that was spare | It gets all that it may need, or else only what its next step needs |
| A paused following run stopped its ingest | Its batches are deleted when it is planned afresh, and a paused run was not planned | It is planned for this even if it is paused, and every wait of a follower looks whether it must drop its batches |
| A later user took the room that a following cube needed | The size of its scratch was known only at the seal | The coordinator grants and charges an estimate as the chunks arrive. Its ingest takes that back if it lacks room or quota |

**Tests.** In `tests/simulation/test_room.py`: `test_a_run_that_outgrows_its_owners_quota_goes_on_only_if_that_is_raised`, `test_a_paused_run_gives_up_its_batches_for_its_ingest` and `test_a_following_cube_has_room_for_its_scratch_unless_its_ingest_needs_it`.
In `tests/service/test_users.py`: `test_such_a_run_leaves_others_the_room_that_it_does_not_need_yet`.

Two expected failures were replaced, since no right fix could pass them. One forbade a cube to grow although its owner had no quota. The other wanted room for the scratch of an ingest that had sent and announced nothing.
An independent review found the replacements weaker, since the following cube was never sealed after giving its room back. It now is. The cube that outgrows its quota is made to by a false statistic, and a real one was seen to wait.

**Cost.** A cube that 61a1122a completed past its owner's quota now waits, and fails after ten minutes in which no other run was at work. Others may take the room of an admin's later steps.
A following cube's estimate may be half as large again as its scratch. If it selects from an ingest that has not yet described its contents, room is kept only for its planes, and it asks for the rest at the seal.
