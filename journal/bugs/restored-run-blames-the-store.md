# A restored run said that the store had damaged its checkpoints

Scripts: none. State: fixed.

Found by: an independent check of clients' records, at commit 81e25314.

**How it showed.** After the catalog was restored, a clean gave 94 warnings of damaged checkpoints, although nothing had damaged them. Its result was right.

**Cause.** The restored record named checkpoints that the run had since replaced and deleted. Each missing copy was reported as damage.

**Fix.** A run that knows of a restore gives one warning for them all, which names both causes.

**Test.** `tests/state/test_runs.py::test_a_restored_run_warns_only_once_of_the_checkpoints_that_it_lacks`.

**Cost.** If the store really damages a restored run's checkpoint, the warning does not name it.
