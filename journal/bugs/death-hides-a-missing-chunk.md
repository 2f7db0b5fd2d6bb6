# A run failed, and did not wait for its missing chunk, because a gridder stopped at the wrong moment

Scripts: none. State: partly fixed.

**How it showed.** `tests/faults/test_campaigns.py::test_the_audit_finds_the_promises_kept` failed once, on a crowded machine. A chunk was withheld, so a unit
failed its trials with that error. A drained node was stopped during the last trial, and the run failed with "Its gridder dies, perhaps for lack of memory".

**Cause.** A verdict gave the reason of the last failure alone, and a run is suspended only if that reason is a missing object.

**Fix.** A verdict on a unit or a facet gives the latest error that is held against it. It gives a death only if there was no error.

**Test.** `tests/scheduler/test_schedules.py::TestFailingUnits::test_a_death_in_the_last_trial_does_not_hide_that_a_chunk_is_missing`

**Cost.** Work that raises an error once and then kills its workers is reported with that error.

**Review.** An independent review gave the schedulers all 81 orders of a missing chunk, another error and a death over four trials, for units and for facets, and found that no death hides the missing chunk, but that a later error of another kind, such as one node's lack of memory, still does, so that the run fails and does not wait.

**Still open.** Another error in the last trial still hides the missing chunk. `test_another_error_in_the_last_trial_does_not_hide_it_either` shows it, and is expected to fail.
