# A restore failed if etcd had a disk of its own

Scripts: `restore-fails-if-etcd-has-its-own-disk`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With a file system mounted on `DIRECTORY/etcd`, `site restore` failed with "Device or resource busy".

**Cause.** It renamed that folder itself, and made its draft beside it.

**Fix.** The draft is made inside the folder, and only what the folder holds is renamed.

**Test.** `tests/site/test_backup.py::test_a_backup_of_a_full_catalog_is_restored_within_etcds_own_folder`

**Cost.** The replaced catalog is kept as `etcd/replaced-TIME`, as on the other members, and no longer as `etcd-before-restore-TIME`.
