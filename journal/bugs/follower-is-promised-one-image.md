# A run that waited for the seal was promised the room of one image

Scripts: none. State: fixed. [Its scratch](grants-that-miss-the-need.md) is reserved as the chunks arrive.

Found by: an independent review of commit 8cf52825.

**How it showed.** A following cube of 16 planes was accepted with 4 MB of the 84 that it needed. A later user took the rest, and at the seal the cube waited for ever.

**Cause.** Its stand-in for a plan ignored the planes and products that its request states.

**Fix.** It reserves those from its submission. At the seal it asks [the account](../one-account.md) for the rest, and fails with a sentence if none comes.

**Test.** `tests/service/test_users.py::test_a_run_that_waits_for_the_seal_has_room_kept_for_all_its_images`

**Cost.** Such a run counts against its owner's quota sooner.
