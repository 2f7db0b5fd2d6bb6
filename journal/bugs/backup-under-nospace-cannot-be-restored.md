# A backup that was made while the catalog was full could not be restored

Scripts: `backup-under-nospace-cannot-be-restored`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `site backup` succeeded under etcd's alarm NOSPACE. Every `site restore` of that file failed with "The catalog is full".

**Cause.** The snapshot holds the alarm, and a restore must write to it to revoke the tokens.

**Fix.** The restore's temporary etcd has twice the quota, and its alarm is ended first. If the restored catalog is still full, the nodes make room as usual.

**Test.** `tests/site/test_backup.py::test_a_backup_of_a_full_catalog_is_restored_within_etcds_own_folder`. It raises the alarm through etcd's API, and no catalog of 8 GiB was tried.

**Cost.** None.
