# A backup of Ceph gave up whenever a run replaced a checkpoint

Scripts: `ceph-backup-aborts-under-a-run`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** During a self-calibration, 5 of 10 backups by `rados export` stopped part-way. Each left a cut-off file in place of the earlier backup.

**Cause.** `rados export` fails at an object that was deleted after it was listed, and runs delete their checkpoints and scratch by themselves.

**Fix.** The runbook now uses [`skyfacet copy`](ceph-import-loses-newer-data.md). Like a scrub, it looks again at a thing whose objects vanish, and reports only what two looks have in common. It only adds to an earlier backup, so one that is cut short harms nothing and can be repeated.
Runs in the queue are copied first, so that they have had the least time to delete what the catalog's backup names.

The script now makes its backups by the new runbook, each into an empty folder, and still requires every one to succeed. It follows the old runbook if it is given `old`.

A further script, `ceph-whole-site-restored`, backed up a Ceph site under a run, erased every disk, and restored the site by the runbook. A self-calibration then finished, and its image differed by 3e-8 of the peak from that of the run which had not been disturbed.
A regrouping that was backed up at 59% finished too, and its copy gave the same image.

**Test.** `tests/state/test_copying.py::test_what_vanishes_during_a_backup_is_passed_over`, and `tests/site/test_backup.py::test_ceph_is_mended_while_it_is_used_and_then_restored_on_empty_disks`.

**Cost.** A backup is never pruned, so the operator must start a new folder now and then.

**What was left.** The copy follows the live catalog, and not its backup. So a restored run failed if it had deleted an image that it needed again. [It now begins again](backup-omits-what-a-restored-run-needs.md).
