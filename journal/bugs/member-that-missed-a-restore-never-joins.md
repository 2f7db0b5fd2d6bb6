# A member that missed a restore may never join

Scripts: `member-that-missed-a-restore-never-joins`, `member-strands-in-the-earlier-restore`. State: open.

Found by: an independent tester of the fixes.

**How it showed.** One of five members was away during a restore, and the restorer's disk was replaced before it came back. It called its old disk current, and ran alone with no quorum. `site status` failed. Nothing was lost.

**Cause.** Only the restored disk's record says that the others are old. The members that copy the catalog do not copy that word.

**Fix.** None, for lack of time. It could compare its cluster's id with the quorum's, but that would also make a member give up the true catalog to a second one that was founded by mistake, so it needs more care. Stop its `serve`, remove its `etcd` folder, and start it again.

**Test.** `tests/site/test_backup.py::test_a_member_that_missed_a_restore_is_found_old_without_the_restorer` is expected to fail.

**Cost.** None.

**A second way.** If backups are restored on two members, and the first one's folder is not removed as the runbook says, a third member can copy the earlier restore before the later one wins. It then stays in that dead cluster. The remedy is the same.
