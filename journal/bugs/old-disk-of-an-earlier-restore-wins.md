# One old disk from another restore replaced the catalog in use

Script: `old-disk-of-an-earlier-restore-wins`. State: fixed.

Found by: an independent tester of the fixes to restores.

**How it showed.** A restore on `a` was given up for one on `b`, which had the earlier count. `a` ran without that disk and joined, and the site committed. When the disk was mounted again, `b` and `c` copied it, the commit was gone, and `site status` succeeded.
And if an old copy of `a`'s folder was put back, from a restore on a fast clock that had since been replaced, all three disks were condemned.

**Cause.** [The rule for two restores](abandoned-restore-wipes-the-later-one.md) took it that a restore came after a catalog if the restoring machine had held that catalog. But it may have held it afterwards.

**Fix.** That evidence is no longer used, or sent. A catalog in use gives way only to a restore over a disk that had held or met it, or to a majority that runs another. So the change can only keep a catalog in use from giving way, or make a restored disk wait.

**Test.** `tests/site/test_backup.py::test_an_abandoned_restore_waits_though_its_machine_has_since_joined_the_one_in_use`, and in `tests/site/test_restores.py`, a case of `test_only_the_first_gives_way` and `test_an_old_copy_of_a_restorers_disk_cannot_replace_a_catalog_that_it_has_joined_since`.
Real clusters of three and five members went through 15 random rounds of restores on the new rule, and lost nothing.
Two tests had expected the catalog in use to give way on that evidence. In both it now gives way to a restore whose own record shows the order.

**Cost.** On a site that has been restored before, a restore on an empty disk waits if it meets a disk of the catalog in use, and must be made again, as its log says.
The script `second-restore-on-a-new-disk-fails` does not repeat it, and so reports a bug. No rule can satisfy both scripts: each has a restored disk with the higher count and no former record, on a machine that the others have heard count.
They differ only in the order of the two, which the restore cannot ask about, since every launcher is stopped. Only clocks could tell.
`tests/site/test_restores.py::test_a_second_restore_on_an_empty_disk_need_not_be_repeated` was the expected failure for this wait. It can pass only once the records hold something that tells the two apart.

**What that left.** If the old disk's restore was once in use and has the higher count, as with the script's `snapshot`, its member counts as silent. After a restart of the whole site the two current disks then wait, until that folder is moved away. They were then seen to serve every commit.
`test_two_current_disks_start_beside_an_old_one_from_a_restore_on_a_fast_clock` was the expected failure. A disk that is known to be a copy could answer as an empty one does. That was not tried, since it would help to prove disks that a restore may have replaced.

**The last fix.** The site's file now [names the restore that is meant](../generations.md). That replaces the rules and the tests above. Both waits are gone: see `test_a_second_restore_on_an_empty_disk_and_a_slow_clock_wins_and_the_first_is_kept` and `test_two_current_disks_start_beside_an_old_one_from_a_restore_on_a_fast_clock` in `tests/site/test_generations.py`.

**Review.** An independent review read the rules of generations and found no history in which an old disk wins against the site's file. It checked [the replaced tests](../replaced-tests.md), and did not run this page's scripts again.
