# A lost SeaweedFS could not be restored from a whole backup

Scripts: `seaweed-site-cannot-be-restored-by-copy`. State: closed, with the launcher.

Found by: an independent tester of the operator's fixes.

**How it showed.** A SeaweedFS site was backed up by `site backup` and `copy --to`, and lost every disk. After the runbook's steps, `copy --from` and `scrub --trust-store` said that the store cannot read its identity, and nothing was restored.
If the catalog was kept, `site prepare` failed, because the bucket existed. `site repair --after-restore` helped only if the lost store had no more volumes than a new one.

**Cause.** SeaweedFS keeps its objects' names in etcd, so they outlive its disks, and come back with a snapshot. The bucket was therefore not empty: it named every object, and had none of their bytes.

**Fix.** The runbook restores SeaweedFS into a bucket of a new name, which is empty whatever etcd holds. It runs `site prepare` again after etcd's restore. No code changed.

Dropping the old names one by one was tried, and is dangerous. A new SeaweedFS numbers its volumes and objects from the start, so an old name can point at a new object's bytes. After a restore, the 29 old names were deleted and the volumes vacuumed, and
the scrub then could not read a restored object. `s3.bucket.delete` removed all 29 in another such run, and the scrub found everything whole. The runbook says both.

The script followed the old runbook, and printed BUG. It now follows the new one, and checks what it did before. It follows the old runbook if it is given `old`.
It prints OK for a whole site, for one that had more volumes than a new one (`grown`), and for a kept catalog (`store`).

**Test.** `tests/site/test_backup.py::test_seaweed_is_restored_on_empty_disks_into_a_new_bucket`, with three gateways, and with the catalog lost and kept.

**Cost.** The nodes' `--store` changes. The old names take up room in etcd until the old bucket is removed.

**What that left.** Only the runbook keeps an operator from deleting the old bucket's objects with another tool. `site prepare` of a bucket that exists still ends in a traceback.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
