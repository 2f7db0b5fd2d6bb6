# Two ways of restoring revived revoked tokens

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, by reading.

**How it showed.** If SQLite's file and the store were both put back as the runbook says, a token that had been revoked since the backup worked again.
So did one after any restore, if a node was just then between two attempts to start.

**Cause.** A restore is noticed only by the store's being ahead of the catalog, and two backups of one moment agree. And a node that saw the marks change between its attempts took it that their maker had looked for a restore, although the change was the restore itself.

**Fix.** `scrub --trust-store` revokes every user's tokens, and the runbook ends each restore of SQLite or of the store with it. A node counts a change of the marks as somebody else's look only if their number has risen.

**Test.** `tests/state/test_identity.py::test_trusting_a_store_ends_the_tokens_of_a_catalog_that_went_back_with_it` and `test_a_node_finds_a_restore_that_came_between_two_attempts_to_start`.

**Cost.** Users need new tokens after a store has been restored or moved, even if the catalog was not.

**What is left.** A snapshot of a whole machine that is put back with no command [leaves no trace](restore-brings-back-admins.md).
