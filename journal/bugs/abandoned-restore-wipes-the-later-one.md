# A restore that had been given up replaced the catalog of a later one

Scripts: `abandoned-restore-wipes-the-later-one`, `second-restore-on-a-new-disk-fails`, `earlier-restore-beats-the-later-one`, `abandoned-restore-wins-by-its-clock`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A backup was restored twice on one member, which then went down. The operator restored on another, and sealed an observation. When the first came back, the running members copied its catalog and deleted their own. It came with 06ab5a9, so no release had it.

**Cause.** [That fix](restore-is-silently-undone.md) added a margin to every restore's count, which put a repeated one 17 minutes into the future. And members that were serving took the word of a disk that had never been started.

**Fix.** The margin is added only if the clock is behind. Whatever the clocks say, a restored member bears no witness until it has seen that no majority of the site serves. If one does, it waits, and says how to go on.

**Test.** `tests/site/test_backup.py::test_a_repeated_restore_is_no_later_than_its_clock` and the test after it.

**Cost.** The abandoned member's folder must be removed by hand.

**Review.** At first any quorum counted, even that of another restored member alone, so that the restore which was started first won. A second tester of the fixes showed that: `test_the_later_of_two_restores_wins_though_the_earlier_is_started_first`.

## The same on a fast clock

**How it showed.** The restore that was given up had been made on a clock that was an hour fast. It started while the others were stopped, or behind a partition while they served.
Either way they then copied it, the commit that they had made since was gone, and `site status` succeeded.

**Cause.** Restores were ordered only by their counts, which come from clocks.

**Fix.** Every disk records the *origin* of its catalog, which is the restore's first count, and `site/restores.py` decides between two origins. Counts are compared only within one.
A restored catalog is *in use* once most members have held it. It then gives way in two cases only, and neither rests on a clock.

- The other restore is known to have come after it, because the disk that it replaced had held this catalog, or had met it and waited. Only the restorer's former record shows that: [the others' word has no date](old-disk-of-an-earlier-restore-wins.md).
  A machine with an abandoned restore has done neither, since its disk has held that restore all along.
- Most members are running another restore, on proved disks.

A restored member that meets a catalog in use, and cannot show that it came later, waits. To restore there again is the operator's word that it did.
A member of a restore that seems later, but is not believed, counts as silent, so it can neither condemn a disk nor prove one. A founded catalog gives way to every restore, as before.
And a member never deletes the folder of another catalog than the one it joins, so a mistake can be undone.

**Test.** `tests/site/test_restores.py`, and in `tests/site/test_backup.py`, `test_an_abandoned_restore_on_a_fast_clock_waits_for_the_operator_who` and the two tests after it.

Real clusters of three and five members also went through 84 random rounds of restores, with clocks up to a day wrong, abandoned restores, emptied disks and absent members. No commit was lost, and no restore was undone.
One round needed an operator for the reason below. Another showed that two restores on slow clocks could get the same count, so the margin is now random: `test_two_restores_on_slow_clocks_are_told_apart`. The last 22 rounds were on the final code.
`python -m tests.faults.disks` made 26 restarts with seed 6, and kept everything. A cluster was also restored and upgraded while some members ran the earlier launcher.

**Cost.** A second restore must be made twice if its disk never held the first, as a new disk has not. So `second-restore-on-a-new-disk-fails`, which makes it once, [again finds the site waiting](old-disk-of-an-earlier-restore-wins.md). If two catalogs have each been in use, neither has a running majority, and the later has the earlier clock, the members wait for an operator.
That takes the loss of most disks as well. Each member keeps one more copy of the catalog after each restore, until it is removed by hand. The record has three more fields and the testimony one, which earlier versions ignore.

**What that left.** Restores that earlier versions made have no origin, and are ordered by their counts. So upgrade every member before you restore.
If an operator gives up a restore for the very catalog that it was to replace, by `--trust-disk` or by hiding the restored disk, and that disk later starts while the others are down, the restore takes effect.
Every disk is then as after a restore on a member that had been away. The runbook says to remove that folder, and the replaced catalog is kept.

**The last fix.** The site's file now [names the restore that is meant](../generations.md). That replaces the rules and the tests above. A restore that was given up cannot take effect unless most members are given its file: see `tests/site/test_generations.py::test_an_abandoned_restore_never_serves_and_waits_for_the_operator_who`.

**Review.** An independent review found that no test was left of two restores that cannot hear each other. It wrote one, in which the abandoned restore is started with `--trust-disk` and its launcher is frozen.
The third member joined the restore that its file named, and the other stopped once it heard of that: `test_of_two_restores_that_cannot_hear_each_other_only_the_third_members_serves`.
