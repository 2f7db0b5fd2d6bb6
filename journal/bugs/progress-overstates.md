# Progress overstated what was saved after a checkpoint was lost

Scripts: `state/progress-overstates`, `audit/progress-overstates-after-damage`. State: partly fixed.

**How it showed.** With both copies of the checkpoints damaged, a run went on reporting 0.4 while nothing was saved.

**Cause.** The figure was kept so that it would never fall, and no number can be both steady and true then.

**Fix.** The record keeps its highest figure, and the status gives null while less than that is saved. A step's own figure is what
is really saved. The command and the page say that lost work is being redone, and the metric is left out. Damage that nobody has
yet read cannot be known; a scrub with `--read-all` reads both copies.

**Test.** `tests/state/test_lost_progress.py::test_progress_is_withheld_while_lost_work_is_redone`

**Cost.** `progress` may be null, which clients must allow for.

The project's two judges had to learn of null, and one campaign failed whenever a watcher met it. They allow it only while work
that was damaged is being redone, and now also object to a figure that is given meanwhile.

**Still open.** Between the damage to both copies and its discovery, the figure still counts the lost work.
`tests/state/test_lost_progress.py::test_progress_does_not_count_a_checkpoint_whose_damage_nobody_has_read` shows it, and is expected to fail.
