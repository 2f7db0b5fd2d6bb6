# After SeaweedFS's folders were copied back, a later volume made `site repair` fail for good

Scripts: `seaweed-restored-folders-lack-a-volume`. State: closed, with the launcher.

Found by: an independent tester of the SeaweedFS fixes.

**How it showed.** The store had made volumes since its backup. `site repair --after-restore` and `site status` exited 1 because no server had them, `scrub` took their objects for an outage, and no documented step led on.

**Cause.** A volume that is gone looks like one whose disks are not mounted. So the refusal is right, but the operator had no way to say which it was.

**Fix.** `site repair --drop-lost-volumes` drops the names of those volumes' objects, once every server has answered. It deletes no bytes. The refusal names the steps in docs/storage.md, which also serve when every disk of a volume is lost.
`--after-restore` alone does not do this, since it also follows each restore of etcd, when a disk that is not mounted would cost sound objects their names.

The script follows the old steps, so it still ends at that refusal. With the new step added, the repair and `status` exit 0, and `scrub` names the two observations that the backup lacks.

**Test.** `tests/site/test_seaweed_status.py::test_a_volume_that_no_server_has_is_given_up_only_on_request`

**Cost.** One more option, and one more listing of the objects when it is given.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
