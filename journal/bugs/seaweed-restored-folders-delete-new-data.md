# After SeaweedFS's folders were copied back, deleting a lost object destroyed a new one

Scripts: `seaweed-restored-folders-delete-new-data`. State: closed, with the launcher.

Found by: an independent tester of the operator's tools.

**How it showed.** The volume servers' folders were restored, and etcd was not. An observation was ingested and sealed. Abandoning an ingest that the backup lacked then destroyed 3 of its 44 objects.

**Cause.** The master counted needles' keys on from the highest in the restored volumes, so it gave out keys that names in etcd still led to. A gateway deletes by key, and does not check the cookie.

**Fix.** The master makes keys from the time (SeaweedFS's `snowflake` sequencer), so they do not depend on any disk. They are far above those that earlier versions counted.
The runbook also asks for `site repair --after-restore` there, which drops the names of lost objects.

**Test.** `tests/store/test_seaweed_numbers.py::test_no_key_is_given_out_again_after_every_disk_is_rolled_back`

**Cost.** Scattered keys take more of a volume server's memory than consecutive ones. That was not measured.

**What that left.** A key comes again if a master's clock goes back and it hands one out in the very millisecond of an earlier one, which does harm only in the same volume. Keys that an earlier version has already used twice stay so.
Nodes do not notice that all the volumes are older than etcd, since the store's marks are kept there. Reads of the lost objects fail, and `skyfacet scrub` names them.
A mark is an empty object. One with bytes would lie in a volume, but a gateway answers for lost bytes as it does in an outage, so a node still could not tell that the store is old.
`test_a_node_refuses_volumes_that_are_all_older_than_their_names`, in the same file, was expected to fail.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
