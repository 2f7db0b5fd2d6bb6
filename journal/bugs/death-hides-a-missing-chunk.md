# A run failed, and did not wait for its missing chunk, because its last trial failed for another reason

Scripts: none. State: fixed.

Found by: the project's own tests.

**How it showed.** `tests/faults/test_campaigns.py::test_the_audit_finds_the_promises_kept` failed once, on a crowded machine. A chunk was withheld, so a unit
failed its trials with that error. A drained node was stopped during the last trial, and the run failed with "Its gridder dies, perhaps for lack of memory".
An independent review then found that any later error, such as one node's lack of memory, hid the missing chunk in the same way.

**Cause.** A verdict gave the reason of the last failure alone, and a run was suspended only if that reason was a missing object.

**Fix.** Before a pass fails its run, it asks the store for every object that its units and facets have found missing. If one is still absent, the run waits for it, whatever else has failed.
A verdict gives the commonest error that is held against the work, and a death only if there was no error.

**Test.** `tests/simulation/test_second_opinions.py::test_other_errors_fail_a_run_only_once_it_has_all_its_chunks`, and in `tests/scheduler/test_schedules.py`,
`test_a_death_in_the_last_trial_does_not_hide_that_a_chunk_is_missing` and `test_another_error_in_the_last_trial_does_not_hide_it_either`.

**Cost.** A faulty run that also lacks a chunk fails only once the chunk is back. Work that raises an error once and then kills its workers is reported with that error.

**Review.** A second review read the fix, and ran the tests in which a faulty run must still fail and get no node set aside. It found nothing.
