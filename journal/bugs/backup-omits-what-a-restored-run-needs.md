# A backup could lack what a restored run needed

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, from what [an earlier page](ceph-backup-aborts-under-a-run.md) admitted.

**How it showed.** A self-calibration let images expire after the catalog's backup, and before the store was copied. Once restored, it failed when it needed one.
By reading, it could also wait for ever for a workflow that had been swept, or complete with a product that was gone.

**Cause.** The catalog and the store are copied at different moments, and runs delete their own objects in between.

**Fix.** Before a restored run goes on, the coordinator looks for every object that its record names, other than checkpoints. If one is gone, then or later, the run is planned afresh from its request, as after an upgrade.
It keeps those of its finished products that are whole. Holding back deletions during a backup would not have helped a catalog that is restored beside the live store.

A regrouping still fails, since its source may have been deleted by then, and [keeps its copy](restored-run-waits-for-ever.md) if that was finished. Its scratch is deleted only once that copy is sealed.

**Test.** `tests/simulation/test_store_faults.py::test_a_restored_run_that_has_since_deleted_its_objects_begins_again`, for a self-calibration, an invert and a predict.

**Cost.** Such a run repeats all its work, and shows no progress until it has caught up. Each new leader looks for a restored run's objects once. A run's record has two more fields.
