# With SeaweedFS, `site status` succeeded whatever had been lost

Scripts: `site/seaweed-status-hides-lost-copies`. State: closed, with the launcher.

Found by: the independent review of commit 30df955.

**How it showed.** It succeeded with a volume server dead, and again when that was back with an empty disk. Replacing the next machine then lost 11 of 60 objects, and `site repair` exited 0.

**Cause.** It asked nothing of the store.

**Fix.** It asks every server, lists the objects to learn which volumes must exist, counts each one's copies on the servers themselves, and compares their contents as `repair` does. `repair` fails if a volume that holds objects is on no server. Reads of such objects are still an outage, because a disk that is not mounted looks the same.

**Test.** `tests/site/test_seaweed_status.py`

**Cost.** The command lists every object, needs the program `weed`, and waits for a repair that is under way.

**What that left.** An object that no copy of its volume has, as when all were rolled back, does not fail `status`. Stopping a machine cannot harm it further, and `skyfacet scrub` names it.
To count it would also fail `status` after a restore of etcd, which brings back the names of deleted objects, and only a repair with every node stopped clears those. `test_status_names_an_object_that_no_copy_has` was expected to fail.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
