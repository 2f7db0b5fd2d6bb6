# Runs were accepted that the store could not hold, and then waited for ever

Scripts: none. State: a stated limit remains. An admin may try a run that might not fit, and it fails if it does not.

Found by: a large self-calibration that [filled its store](../what-a-run-keeps.md#the-room), and then by reading and by an independent review of commit 8cf52825.

**How it showed.** There were four ways. An admin's run of any size was accepted if the queue was empty. Two runs that were submitted at once were each given the same room. A cube of noise, which repeats its planes more finely, stored 210 MB where 97 had been kept. And a run that found too little room at its ingest's seal was planned again and again.

**Cause.** The room was looked at before a submission's commit, with nothing to tie the two together, and never again.

**Fix.** [A run has a grant](../one-account.md), and of two large grants at once, one loses its commit. An admin's run is refused unless its largest step fits. A step that would outgrow the grant waits for spare room, and the run fails if none comes.
A later tester showed that an admin's `invert --psf` was still accepted with room for only one of its two images, and failed half way. A review then showed the same of a clean's last images, and of a cube whose last step needs scratch beside its images.
`workflows/least_room.py` now goes through all the steps as the coordinator will. Each must fit beside what the earlier ones are sure to have stored. A clean counts with one major cycle, its first model and its density count for one tile each, and gains count as empty once they are made.

In the simulation, a cube with a common beam needed room for 37.4 images of 64 pixels. It was accepted with 34.9, and now needs 40.4. A cleaned one needed 83.1, and those figures are 75.6 and 83.6.

**What remains.** A model stores each tile that has any component. A review's clean of two components was so accepted with 5.1 images' room, still lacked room with 5.6, and completed with 6.2. A density does the same.
To count them in full would refuse large runs whose tiles are mostly empty. Counting one tile mends the case of a single facet: see `test_nor_one_that_has_no_room_for_a_model_of_one_tile`.
An admin's clean that turns out to need more major cycles than fit still waits and fails. Nothing tells their number beforehand, and to demand room for all would [refuse a run that needs a quarter of that](../one-account.md#the-choice).

**Why that is a limit, and no defect.** Any other user's run is refused unless all that it might store fits, so an admin who wants that certainty submits with a user's token. The manual says that an admin's is accepted on less.
Such a run takes only spare room, and so stops nobody else's accepted work (`test_such_a_run_leaves_others_the_room_that_it_does_not_need_yet`). It says what it lacks, goes on if that is freed, and otherwise ends with its finished products.
Refusing it instead would take from the one user of a workstation every clean whose upper estimate is larger than the disk.

**Test.** In `tests/service/test_users.py`, `test_of_two_runs_that_are_submitted_at_once_only_one_gets_the_last_room` and `test_an_admin_may_try_a_run_that_may_end_early_but_not_one_that_cannot_fit`.
The latter replaces a test which demanded that an image of 16 MiB be accepted for a store of 4 MiB. The last steps are tested by `test_nor_may_an_admin_try_a_clean_that_would_not_fit_if_it_ended_at_once` and `test_a_step_needs_its_room_beside_the_earlier_ones_images`. Also `tests/simulation/test_room.py::test_a_run_that_outgrows_its_room_goes_on_if_some_is_freed_or_else_ends`.

**Cost.** A run needs room for its slack too, so a cube with `--fit-order` that fitted in 45.1 images' room now needs 49.6. A clean that finds nothing needs room for a residual that it never makes. An operator has ten minutes to free room for a run that has outgrown the store, where there was no limit.
