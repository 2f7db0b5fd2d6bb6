# Runs were accepted that the store could not hold, and then waited for ever

Scripts: none. State: fixed, but some admins' runs fail where they could be refused.

Found by: a large self-calibration that [filled its store](../what-a-run-keeps.md#the-room), and then by reading and by an independent review of commit 8cf52825.

**How it showed.** There were four ways. An admin's run of any size was accepted if the queue was empty. Two runs that were submitted at once were each given the same room. A cube of noise, which repeats its planes more finely, stored 210 MB where 97 had been kept. And a run that found too little room at its ingest's seal was planned again and again.

**Cause.** The room was looked at before a submission's commit, with nothing to tie the two together, and never again.

**Fix.** [A run has a grant](../one-account.md), and of two large grants at once, one loses its commit. An admin's run is refused unless its largest step fits. A step that would outgrow the grant waits for spare room, and the run fails if none comes.
A later tester showed that an admin's `invert --psf` was still accepted with room for only one of its two images, and failed half way. All the images that a run makes before it cleans or solves must now fit together.

**What remains.** An admin's clean or self-calibration is accepted without room for the images that it makes last, and so is a cube whose last step needs scratch beside its images. Such a run fails after ten minutes.
A review showed that too late for a fix, and none was tried. `test_nor_may_an_admin_try_a_clean_that_would_not_fit_if_it_ended_at_once` is expected to fail.

**Test.** In `tests/service/test_users.py`, `test_of_two_runs_that_are_submitted_at_once_only_one_gets_the_last_room` and `test_an_admin_may_try_a_run_that_may_end_early_but_not_one_that_cannot_fit`.
The latter replaces a test which demanded that an image of 16 MiB be accepted for a store of 4 MiB. Also `tests/simulation/test_room.py::test_a_run_that_outgrows_its_room_goes_on_if_some_is_freed_or_else_ends`.

**Cost.** A run needs room for its slack too. An operator has ten minutes to free room for a run that has outgrown the store, where there was no limit.
