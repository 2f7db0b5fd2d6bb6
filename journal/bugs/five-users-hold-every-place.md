# A few users could hold every place for planning, or all the memory for transfers

Scripts: none. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** Five users held the eight places of an API process, and a sixth got 429 for as long as their plans took, which may be an hour. [Two slow uploads](two-users-stop-every-ingest.md) still kept out any of over half a share.

**Cause.** Only transfers could be made to give way, and only to much smaller ones.

**Fix.** A user who holds nothing, and has waited in vain, ends another's work. First goes the youngest work of a user who holds twice as much. Then goes the youngest that has had ten seconds, but never any in the older half of the budget, so that long plans finish.
Its child process is killed, and its client gets 429 and asks again. For a minute that user can end nobody else's work.

**Test.** In `tests/service/test_fair_turns.py`, `test_several_users_together_cannot_take_every_place_for_planning`, which was expected to fail, and the test after it. Also `tests/service/test_hostile_user.py::test_a_plan_is_killed_to_give_a_newcomer_a_turn`.

**Cost.** In a full budget, a plan or a verification may have to begin again. Work that is in no child process, such as a deletion, cannot be stopped, so the newcomer's runs beside it.
