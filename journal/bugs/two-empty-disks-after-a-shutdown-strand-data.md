# After an orderly shutdown, two empty disks left sealed data unreadable

Scripts: `site/two-empty-disks-after-a-shutdown-strand-data`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Machines were stopped 3 s apart, and two came back empty. A quarter of the placement groups stayed `down` for ever, although each had a sound copy on a machine that was up.

**Cause.** Those groups had last been active on the two lost OSDs, so Ceph assumed that they had taken writes. Skyfacet acknowledges none on fewer than three, but nothing told Ceph so.

**Fix.** The monitors' machines mark a replaced OSD as lost if every group that misses it misses only OSDs that were given up, and never had three of them at once. Every set of three that the group has had then includes one that is up.
We first asked only that they be on at most two machines. [A campaign](../mixed-disks.md) then lost a rack of two and a third machine, and 66 groups stayed down. Counting racks would be unsound, since a group that is moving may have two copies in one, so Ceph's earlier maps are read.
Marking every replaced OSD would be wrong. Ceph forgets a set of three once the group has been active on two of them, so it would not wait for a third that is merely late.
Otherwise `site status` names the runbook's new step.

**Test.** `tests/site/test_ceph_losses.py::test_the_third_copy_serves_after_the_two_that_stopped_last_come_back_empty`, and the rule's own test above it.

**Cost.** An object whose deletion had reached only the two lost disks comes back, and takes up room. If 111f88ec acknowledged a write on only those two, that object is now missing, where its reader used to wait.
