# With SeaweedFS, `site repair` deleted the only copies of sealed data

Scripts: `seaweed-repair-deletes-the-current-copies`. State: closed, with the launcher.

Found by: an independent tester of the operator's tools.

**How it showed.** Two volume servers failed in turn, with a repair after each, and later came back with their own disks. The next repair deleted the two current copies of a volume, and kept the two old ones.

**Cause.** `volume.fix.replication` chooses among too many copies by their sizes, times and counts, and deletes one whatever it alone holds.

**Fix.** It is told to delete nothing. `repair` itself removes a copy only if `copies` others have [just been shown to be whole](seaweed-status-skips-read-only-volumes.md).
It removes one copy of a volume at a time, and asks again before the next. If no copy is whole, it removes none, fails, and says to empty no disk.

**Test.** `tests/store/test_seaweed_repair.py::test_no_copy_is_deleted_while_each_has_objects_that_another_lacks`, and `test_a_third_copy_is_removed`.

**Cost.** A repair that changes something lists the objects up to nine times. Spare copies of a volume that holds no named object are kept.

**What that left.** Two copies that each lack some of the other's objects are merged only if both are writable and were never vacuumed. Otherwise the store must be copied and restored.
Nothing is lost meanwhile. To merge them would take a volume that is written to outside SeaweedFS's own replication, which was not tried. `test_copies_that_each_lack_objects_are_merged` was expected to fail.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
