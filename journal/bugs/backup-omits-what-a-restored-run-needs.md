# A backup could lack what a restored run needed

Scripts: `restored-store-completes-a-run-without-its-image`, `restored-follower-waits-for-ever`. State: fixed.

Found by: an independent review of commit 61a1122a. [An earlier page](ceph-backup-aborts-under-a-run.md) had admitted the first case.

**How it showed.** A self-calibration let images expire after the catalog's backup, and before the store was copied. Once restored, it failed when it needed one.
A run that had followed an ingest waited for ever for a workflow that it had swept. And after a store was restored, an invert of four Stokes parameters was marked complete without the two images that it had made since the backup.

**Cause.** The catalog and the store are copied at different moments, and runs make and delete their own objects in between. Only the step under way was checked.

**Fix.** Before a restored run goes on, the coordinator looks for every object that its record names, other than checkpoints. If one is gone, then or later, the run is planned afresh from its request, as after an upgrade.
It keeps those of its finished products that are whole. Holding back deletions during a backup would not have helped a catalog that is restored beside the live store.

A regrouping still fails, since its source may have been deleted by then, and [keeps its copy](restored-run-waits-for-ever.md) if that was finished. Its scratch is deleted only once that copy is sealed.

**Test.** `tests/simulation/test_store_faults.py::test_a_restored_run_that_has_since_deleted_its_objects_begins_again`, for a self-calibration, an invert and a predict.

**Cost.** Such a run repeats all its work, and shows no progress until it has caught up. Each new leader looks for a restored run's objects once. A run's record has two more fields.
