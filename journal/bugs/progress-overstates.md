# Progress overstated what was saved after a checkpoint was lost

Scripts: `state/progress-overstates`, `audit/progress-overstates-after-damage`. State: fixed, but for a limit that has no remedy.

Found by: the independent review of commit 30df955.

**How it showed.** With both copies of the checkpoints damaged, a run went on reporting 0.4 while nothing was saved.

**Cause.** The figure was kept so that it would never fall, and no number can be both steady and true then.

**Fix.** The record keeps its highest figure, and the status gives null while less than that is saved. A step's own figure is what
is really saved. The command and the page say that lost work is being redone, and the metric is left out. The leader also goes round the checkpoints of every run in the queue, and reads each that has lasted a round. It discards a copy that it
finds damaged twice, if other nodes agree. Before that, a paused run overstated until it was resumed, however long that was.

**Test.** `tests/state/test_lost_progress.py::test_progress_is_withheld_while_lost_work_is_redone`, and
`tests/simulation/test_patrol.py::test_a_paused_run_stops_counting_checkpoints_that_have_rotted`

**Cost.** `progress` may be null, which clients must allow for. The leader reads up to 20 MB/s while runs have old checkpoints, and each queued run's record once a minute.

The project's two judges had to learn of null, and one campaign failed whenever a watcher met it. They allow it only while work
that was damaged is being redone, and now also object to a figure that is given meanwhile.

**The limit.** Between the damage to both copies and its discovery, the figure still counts the lost work. That lasts for at most two rounds, each of a minute and 50 s for
each GB of checkpoints, and the time of the reads. It cannot be nothing. Take two histories that differ only in that both copies rot just after they were last read. Every process has seen the same in both, so
it gives the same answer, and the contract demands a figure in the one, where the other forbids it. Reading before each answer would only move that last read, and a status of the largest run would read 64 GB or more.
A cheaper look, at a size or a first byte, misses a flipped bit, which is the damage of both scripts.
`tests/state/test_lost_progress.py::test_progress_does_not_count_a_checkpoint_whose_damage_nobody_has_read` shows it, and is expected to fail.

**Review.** An independent review found that the patrol [took a lone leader's word](patrol-trusts-a-lone-leader.md), and fixed that. So the two rounds above count from when a second node can be asked, in a cluster that has one.
By its reading, a copy that a live pass replaces meanwhile is not discarded, since the record is read again after the copy, and once more in the commit.

[The guide](../../docs/storage.md#damage) states that limit.
