# The coverage of a run that selects or combines answered 500

Scripts: `security/coverage-of-a-selection`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `GET /runs/ID/coverage` failed for 3 of 3 such runs, so their pages showed no maps.

**Cause.** It opened the run's own observation, which for a view has no table.

**Fix.** It opens the largest observation that one of the run's steps reads.

**Test.** `tests/service/test_true_answers.py::test_a_run_that_selects_has_a_coverage`

**Cost.** None.
