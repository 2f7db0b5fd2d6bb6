# A member that missed a restore may never join

Scripts: `member-that-missed-a-restore-never-joins`. State: open.

Found by: an independent tester of the fixes.

**How it showed.** One of five members was away during a restore, and the restorer's disk was replaced before it came back. It called its old disk current, and ran alone with no quorum. `site status` failed. Nothing was lost.

**Cause.** Only the restored disk's record says that the others are old. The members that copy the catalog do not copy that word.

**Fix.** None, for lack of time. It could compare its cluster's id with the quorum's, but that would also make a member give up the true catalog to a second one that was founded by mistake, so it needs more care. Stop its `serve`, remove its `etcd` folder, and start it again.

**Test.** `tests/site/test_backup.py::test_a_member_that_missed_a_restore_is_found_old_without_the_restorer` is expected to fail.

**Cost.** None.
