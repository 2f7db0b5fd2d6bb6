# A following run stopped an ingest that was sent in step, or lost its room to an unrelated one

Scripts: none. State: a stated limit remains. In a store that cannot hold both, its owner's upload comes before a following cube's scratch.

Found by: an independent review of commit 39f09263. 61a1122a, which kept a follower only one image's room, completes the first case.

**How it showed.** One sender pushed `obs` and `band2` in turn, and a clean followed `obs`. A chunk of `band2` got 503 with 105 of 148 MB free, so `obs` was never sealed.
A cube had the opposite fault. Its owner's unrelated ingest took the room of its scratch, and the cube failed after the seal.

**Cause.** Both rules guessed from names whether the seal waits for an upload. Batches were given up only for the data's Stokes parameters, and scratch for any ingest of the same owner.

**Fix.** `service/following_room.py` has one rule: a follower gives its room to an upload that its seal waits for, if that room is enough.
That is known at once of its own ingest and Stokes parameters. For another ingest of the same owner it is observed: the followed ingest takes nothing for 20 s from a refusal. For an admin's upload to another owner's, that is 30 minutes.
The refusal is noted in the run's record, since each try may go to another node. So is the outcome, so that no later chunk waits. A cube's share of a quota goes by the same rule.

A review of the first version found two faults. It allowed any admin the 20 s, so an archive took the room of a run whose sender was restarting.
And a follower freed all its room at once, which went to whoever was retrying. It now gives just what the upload lacks.

A second review found two more.

| how it showed | cause | fix |
|---|---|---|
| Another upload took the room of dropped batches, and their ingest found the store full | The grant fell to one image at once | The run keeps its grant, and gives it out like any other. Its batches are deleted between two commits, during which it gives nothing, since the account then counts them twice. A crash can no longer leave them behind. |
| An ingest rested for 20 s, an archive of the same owner took its follower's room, and the run failed after the seal | A rest sends the very requests that a sender in step does | On that guess a run gives only the room of its batches and scratch. It keeps that of its images, as any accepted run does, and the refusal names it. |

| also weighed | why not |
|---|---|
| Give way to any ingest of the same owner | An archive's upload then fails the run that follows a live observation. |
| Keep a follower only one image's room, as 61a1122a did | [Anybody can then take what it needs](grants-that-miss-the-need.md). |
| Have senders declare what goes in step | Those that were written for 61a1122a do not. |

**What remains.** A cube whose ingest rests for 20 s, while another of its owner's is refused, gives that one the room for its scratch. It may then fail after the seal. 61a1122a kept it no such room at all.
No rule can serve both a rest and a sender in step, since their requests are the same until the room is given. For scratch we favour the sender: the estimate is up to one and a half times the data, so keeping it would stop ingests in a store where everything fits.
`tests/simulation/test_room.py::test_an_ingest_that_merely_rests_leaves_its_cube_the_room_for_scratch` is expected to fail.

**Why that is a limit, and no defect.** Up to the moment of the choice, that test and the case "room for another" of `test_a_following_cube_has_room_for_its_scratch_unless_its_ingest_needs_it` show the service the same thing: one ingest stands still while another of its owner's is refused. They demand opposite answers, so no rule passes both.
The cube gives only what the upload lacks, and asks again at the seal for what it truly needs. So it fails only if the store then cannot hold both the uploads and the cube, and nobody frees room in ten minutes. One of the two must lose.
A refused upload may be of data that exist nowhere else, while a cube can be submitted again, so the cube loses. Nothing that was stored is lost, and another user's upload takes none of its room unless that user is an admin.

A cube that could work in less scratch, by reading its data several times, would serve both. That was not built.

**Test.** In `tests/service/test_users.py`: `test_nor_is_an_ingest_that_is_sent_in_step_with_it`, `test_a_follower_gives_its_ingest_no_more_than_that_lacks` and `test_an_unrelated_ingest_leaves_a_follower_its_room`.
Also the cases "for another" of `tests/simulation/test_room.py::test_a_following_cube_has_room_for_its_scratch_unless_its_ingest_needs_it`.
The second review's finds have `test_the_room_of_dropped_batches_goes_only_to_their_ingest`, `test_the_room_of_deleted_batches_is_kept_for_their_ingest` and `test_an_ingest_that_merely_rests_leaves_its_follower_its_room`.
`test_an_ingest_that_is_sent_in_step_waits_only_once` sent the same requests as the last of those and demanded the opposite, so its run now has batches to give.

**Cost.** If the store cannot hold both a sender's data and its follower's images, a sender in step gets 503 until somebody frees room or cancels the run. That is the first case above, which 61a1122a completes at the run's risk.
Otherwise a sender in step gets 503 for 20 to 45 s, once, before the room is given. The client waits through that. Each chunk that takes a follower's room rewrites that run's record.
An upload that passes its quota only by a cube's scratch gets 503 while the followed ingest goes on.
