# `backup --from-disk` read a disk that was known to be old

Scripts: none, since it was found by reading. State: fixed.

Found by: reading the code.

**How it showed.** The runbook says that such a backup lacks only the last commits. Made from a disk that its launcher had found to be old, it could lack
any number, and restoring it replaced the newer disks of the other members.

**Cause.** The command looked only for etcd's log, and not at the launcher's record beside it.

**Fix.** It refuses such a disk in one sentence. `--trust-disk` reads it all the same, for an operator who has nothing newer.

**Test.** `tests/site/test_backup.py::test_a_disk_that_is_known_to_be_old_is_backed_up_only_on_request`

**Cost.** None.
