# A member that missed a restore never joined

Scripts: `member-that-missed-a-restore-never-joins`, `member-strands-in-the-earlier-restore`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** One of five members was away during a restore, and the restorer's disk was replaced before it came back. It called its old disk current, and ran alone with no quorum. `site status` failed. Nothing was lost.
And if backups were restored on two members, a third could copy the earlier restore, and stay in that dead cluster after the later had won.

**Cause.** Only the restored disk's record said that the others were old, and the members that copied the catalog did not copy that word. A member also joined whichever quorum it found first.

**Fix.** Every member [records and tells which restore its catalog came from](abandoned-restore-wipes-the-later-one.md). A founded catalog gives way to any member of a restored one that most members have held.
One from an earlier restore gives way once most members run another. A member does not join a catalog that it can see is to give way.

etcd's own cluster id is not compared. A catalog that was founded by mistake comes from no restore, so nothing gives way to it by these rules, however many members run it.
Nor does anything give way to the copy of a restore that was given up before it reached most members.

**Test.** In `tests/site/test_backup.py`: `test_a_member_that_missed_a_restore_is_found_old_without_the_restorer` and `test_a_member_copies_the_later_of_two_restores_that_cannot_hear_each_other`.
`tests/site/test_restores.py::test_no_catalog_gives_way_to_one_that_was_founded_by_mistake`.

**Cost.** A member joins only through one whose launcher answers, and asks the launchers once more for that.

**What that left.** A member that missed an earlier version's restore still needs the restorer's disk, or to have its `etcd` folder removed.

**The last fix.** The site's file now [names the restore that is meant](../generations.md). That replaces the rules and the tests above. The test of a member that missed a restore is now in `tests/site/test_generations.py`.
