# Progress went back, unexplained, after the catalog was restored

Scripts: `promises/restore-takes-progress-back`. State: partly fixed.

**How it showed.** A run that had been shown as complete was shown at under 10%, with no warning.

**Cause.** A restored catalog is the only record of progress, and cannot know what was reported after its backup.

**Fix.** The store's marks now show when a catalog has gone back, and every run in the queue then says what is not known.
`skyfacet up` marks the store as it stops, so any backup is known; a site knows one that is over ten seconds older than its last
leader. **The figure itself still goes back.** Withholding it would need the highest figure that was ever given, and only the lost
catalog had that.

**Test.** `tests/state/test_lost_progress.py::test_a_run_says_that_its_catalog_was_restored`. The test after it is expected to
fail.

**Cost.** None.
