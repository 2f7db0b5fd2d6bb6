# A slack of a quarter refused runs that fit

Scripts: `checkpoints-take-another-runs-room` and `lost-scratch-fills-the-store`. State: fixed.

Found by: running those scripts again after [the one account](../one-account.md) was made.

**How it showed.** A store with 178 MB refused an invert of 17 MB beside a predict of 126. One with 180 MB refused a cube of 160.

**Cause.** Every run was kept a quarter more, for padding and for repeated work alike. That was too much for most runs, and still no bound on repeated work.

**Fix.** A run's plans now tell its padding, and repeated work takes only spare room. See [the account](../one-account.md#what-a-run-holds).
The first version asked a run that grows for all its padding again, which stopped a following clean that fitted.

**Test.** `tests/service/test_users.py::test_a_run_that_leaves_little_to_spare_is_accepted` and `test_a_started_run_needs_no_room_for_the_padding_that_it_has_stored`

Two tests changed with it. The admin's clean that must outgrow its store now fits in the room of ten images, so it has nine. The campaign's cramped follower had batches only by luck, and none with seed 2.
It is now always given them, and `tests.simulation.crashes` also has a cramped follower without any.

**Cost.** In a store with nothing to spare, one lost write may send a pass back to its saved work. Regroupings, solves, self-calibrations and batches keep the quarter, since no plan tells their padding.
