# A restore brought back removed admins

Scripts: none. State: partly fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** An admin was removed after a backup, and was in the restored catalog. The runbook spoke only of revoking tokens again.

**Cause.** Users are in the catalog, and a restore is meant to take all of it back. What was done since is recorded only in the catalog that was lost, so no program can repeat it.

**Fix.** `site restore` prints the backup's admins. The runbook says to repeat removals and demotions, and to do so before users can reach the API.

**Test.** `tests/site/test_backup.py::test_a_restore_names_the_admins_that_it_brings_back`. The test after it is expected to fail.

**Cost.** None.

**Why it stays open.** The operator must still act. A site that has lost every disk has the same backup whether or not the admin was removed after it, so a restore cannot tell the two apart.
Ending every token at a restore would need no such care, but would lock all users out, and could not cover SQLite, which is restored by copying a file.
Copying removals from a disk that survived would be wrong too, since a restore is also how an intruder's or a mistaken removal is undone.
