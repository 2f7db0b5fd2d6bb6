# After a restore of the catalog, a run waited for ever for objects that it had deleted itself

Scripts: `state/restored-run-waits-for-ever`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A self-calibration and a regrouping had finished after the backup. Each then waited for a "lost object" that had expired or been swept. Cancelling the regrouping discarded its finished copy, whose source might have been deleted by then.

**Cause.** Every missing object was taken for an input that someone could put back, and an open copy was taken for an unfinished one.

**Fix.** A run that knows of a restore, and misses an object in its own folder, fails and says to submit it again. Before the copy of an ended regrouping is discarded, its folder is searched for the chunk table, which is written only once the copy is proved whole. If that is there, the copy is sealed.
Any other run now [begins again](backup-omits-what-a-restored-run-needs.md). The store's marks cannot show a backup from within ten seconds of the last leader's end, but every restore in the runbook ends with a command that tells the runs: `site restore`, or `scrub --trust-store`.

**Test.** `tests/simulation/test_store_faults.py::test_a_regrouping_that_a_restore_takes_back_ends_and_keeps_its_copy`

**Cost.** Such a run is not continued from an earlier step. A regrouping that is cancelled at its very end may leave a sealed copy.
