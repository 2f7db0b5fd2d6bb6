# A restore that had been given up replaced the catalog of a later one

Scripts: `abandoned-restore-wipes-the-later-one`, `second-restore-on-a-new-disk-fails`, `earlier-restore-beats-the-later-one`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A backup was restored twice on one member, which then went down. The operator restored on another, and sealed an observation. When the first came back, the running members copied its catalog and deleted their own. It came with 06ab5a9, so no release had it.

**Cause.** [That fix](restore-is-silently-undone.md) added a margin to every restore's count, which put a repeated one 17 minutes into the future. And members that were serving took the word of a disk that had never been started.

**Fix.** The margin is added only if the clock is behind. Whatever the clocks say, a restored member bears no witness until it has seen that no majority of the site serves. If one does, it waits, and says how to go on.

**Test.** `tests/site/test_backup.py::test_a_repeated_restore_is_no_later_than_its_clock` and the test after it.

**Cost.** The abandoned member's folder must be removed by hand.

**What is left.** If the clocks put the two restores in the wrong order, and the abandoned one starts while the others are down, it still wins. The runbook says to remove its folder before its `serve` is started.

**Review.** At first any quorum counted, even that of another restored member alone, so that the restore which was started first won. A second tester of the fixes showed that: `test_the_later_of_two_restores_wins_though_the_earlier_is_started_first`.
