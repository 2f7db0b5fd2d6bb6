# A node that was left running could commit once to a restored catalog

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, by reading.

**How it showed.** A tentative commit, such as that of an upload's chunks, took effect in the restored catalog, although its sender was told to restart.

**Cause.** A client knows a restored cluster by the id in its answers. Other commits follow a read, but a tentative one does not.

**Fix.** A restore writes a random value, and every commit expects the one that its process first read.

**Test.** `tests/site/test_backup.py::test_a_backup_under_load_replaces_even_disks_that_survived`

**Cost.** Each commit to etcd has one more comparison, and no more requests.
