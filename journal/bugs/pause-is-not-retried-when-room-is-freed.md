# A pause that had found no room was not tried again when room was freed

Scripts: none. State: fixed.

Found by: an independent review of commit 90983c9b, which caused it.

**How it showed.** A paused run went on until its next regular checkpoint or the end of its step, although the store had room again. So did one that should have made way.

**Cause.** A pass that could not save went on handing out units, and a pause saves only once no unit is under way.

**Fix.** Such a pass asks [the account](../one-account.md) every two seconds whether all its facets could now be saved, and then winds down again. A finished facet that finds no room is no longer dropped, since it would have been written twice.

**Test.** `tests/simulation/test_room.py::test_a_pause_that_found_no_room_takes_effect_once_there_is_some`

**Cost.** None.
