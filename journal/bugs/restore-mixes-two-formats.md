# `site restore` wrote the present format's records into an earlier catalog

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A backup of 513317c5 was restored with the command of 6f4d27a4. The earlier release then accepted the catalog, but its paused run had vanished.

**Cause.** The restore warned each queued run by encoding it again, and never looked at the catalog's format.

**Fix.** `upgrade_catalog` is the one gate before records are written, for a node, a command with no service, `scrub --trust-store` and a restore. It refuses a later format before anything is replaced. The command says when it has upgraded a backup, and how to go back. The records of format 1 are left for `site convert`.

**Test.** `tests/site/test_backup.py::test_a_restore_writes_no_record_into_a_catalog_of_another_format`

**Cost.** Going back to an earlier release takes that release's own `site restore`.

**Not chosen.** Leaving the runs unwarned keeps the format, but the earlier release would then show progress that goes back.
