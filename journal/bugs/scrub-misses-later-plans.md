# A scrub missed objects that a run's later steps need

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** A plan of a queued or paused self-calibration was deleted, and `scrub` said that all was whole. `copy` did not report it either.

**Cause.** Only the run's workflow names that plan. A scrub did not read it, and a copy only listed the run's folder, which cannot show what is gone.

**Fix.** Both take `Runs.needed_objects`, which reads the workflow of a run that has not ended.

**Test.** `tests/state/test_scrub.py::test_each_object_that_a_queued_selfcal_will_need_is_missed` and `tests/state/test_copying.py::test_what_only_a_runs_workflow_names_is_missed`

**Cost.** One more read for each such run.
