# A restore brought back removed admins

Scripts: none. State: fixed, but for a limit that has no remedy.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** An admin was removed after a backup, and was in the restored catalog, with a token that could delete anyone's data. The runbook spoke only of revoking tokens again.

**Cause.** Users are in the catalog, and a restore is meant to take all of it back. What was done since is recorded only in the catalog that was lost, so no program can repeat it.

**Fix.** A restore revokes every user's tokens. A removed user's name comes back, but nobody can act under it until the holder of the cluster's token issues a new one. `site restore` does this before the catalog serves, and prints the backup's admins.
SQLite is restored by copying a file, so a node also does it when the store's marks show that the catalog has gone back.

At first the admins were only named. Copying removals from a disk that survived would be wrong, since a restore is also how an intruder's or a mistaken removal is undone.

**Test.** `tests/site/test_backup.py::test_a_restore_names_the_admins_that_it_brings_back_and_ends_every_token` and
`tests/state/test_identity.py::test_a_catalog_that_the_store_shows_to_be_restored_loses_its_tokens_once`. The test after that is expected to fail.

The first replaces two tests of one list of names. One demanded that it held the removed admin, which is still demanded. The other, an expected failure, demanded that it did not, so they could never both pass.

**Cost.** After each restore, every user needs a new token. One that is issued before the first node has reached the store is revoked too.

**What that left.** If SQLite's file and the store are put back together, every file is as it was at the time of the backup. A site that was merely stopped at that time, with no removal since, has just the same files, and must keep its tokens.
So nothing can tell the two apart. If the store did not go back, the old tokens still work from the API's start until the node has marked the store. To refuse all users until then would shut them out of a site whose store is away or full.

**The second fix.** An API process answers 503 to every user's token until it has once read the store's marks, and found that they are not ahead of the catalog. A node revokes the tokens before it names a new mark, so there is no gap.
Each process also looks for later marks before its own first one, which could otherwise hide the restore. The test is `test_a_revived_token_is_never_honoured_though_the_api_starts_first`.

The cost is that an API which starts while the store is away serves only the cluster's token until the store is back. One that has seen the store is not affected.
Putting back both SQLite and the store remains a limit, which [the runbook](../../docs/runbook.md#restoring-etcd) states.

**Review.** An independent review found a user's token refused after a real restore of etcd and Ceph, and after one of SQLite. But when `up` was killed just after a backup and a removal, the removed user's token worked after the restore, since the store was not yet two marks ahead.
A removal or a revocation now marks a folder twice, and its answer waits up to a second for that: `test_a_backup_from_the_moment_before_a_revocation_revives_no_token`.
At first a store on S3 or Ceph kept that gap of ten seconds. It is now marked in the same way, and the test has a case for it.
A revocation must work while the store is away, so it does not wait longer. A store that takes no write before the crash has no trace of it, which the runbook states.
