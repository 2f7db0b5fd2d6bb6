# Progress went back, unexplained, after the catalog was restored

Scripts: `promises/restore-takes-progress-back`. State: fixed, but for a restore that leaves no trace.

Found by: the independent review of commit 30df955.

**How it showed.** A run that had been shown as complete was shown at under 10%, with no warning.

**Cause.** A restored catalog is the only record of progress, and cannot know what was reported after its backup.

**Fix.** The store's marks now show when a catalog has gone back, and every run in the queue then says what is not known.
A node looks for later marks as it starts. `skyfacet up` marks the store as it stops, so any backup is known there. A site knows one
that two marks have followed, which takes ten seconds, or two writes to a folder.

**Test.** `tests/state/test_lost_progress.py::test_a_run_says_that_its_catalog_was_restored`. The test after it is expected to
fail.

**Cost.** None.

**The limit.** The figure itself still goes back, and no answer can avoid that. Take a backup of the catalog and the store at 25%, and two histories. In one the cluster
stops at once, and in the other the run is shown at 75% first. Both are then restored, so every byte that any process can read is the same. In the first, the contract demands 25%, because it allows null only while
reported work is being redone. In the second, 25% goes back.

If only the catalog is restored, the store could keep the highest figure, at the cost of a write before every commit. But a run that was shown as complete would still be unfinished in the restored
catalog. A figure of 1 would overstate, any less goes back, and the contract allows null only for work that the store has lost. Giving null after every restore, until the run ends, would break that term for each run
that had reported nothing since the backup, and the script itself compares the two figures as numbers. So the run gives the figure that is true, and says why it is lower.

[The guide](../../docs/runbook.md#restoring-etcd) states that limit.

**The second fix.** An independent review of commit 61a1122a held that a figure must never go back where the restore is noticed. A run that is told of a restore is now taken to have reported the most that it could have, so its progress is null until it is complete.
Its steps still show what is saved. `test_progress_does_not_go_back_after_a_restore` is no longer expected to fail. The cost is that no run in the queue has a figure after a restore, even if it had reported nothing since the backup.
