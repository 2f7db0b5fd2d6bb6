# After a power cut during an OSD's removal, no OSD came up

Scripts: `site/power-cut-during-a-removal-stops-the-store`, `leaving-osd-with-an-empty-disk-stops-the-store`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** An OSD was taken out of `osds`, and the power failed while its data moved. Every machine came back, and the other OSDs waited for it for ever.

**Cause.** They wait for every OSD that was up with them, but `serve` started only those in the site's file.

**Fix.** `serve` also starts an OSD whose disk is on its machine. If the file does not name it, it runs only if Ceph may still need that disk, and it is never replaced or given a share.
Not waiting for it would have been simpler, but it may be the only one that remembers a write.
A review of that fix found that the others still waited if the machine came back with an empty disk. `serve` on a machine with no OSD now gives up any that Ceph lists for it.

**Test.** `tests/site/test_ceph_losses.py::test_an_osd_that_is_being_removed_returns_from_a_power_cut`, and the test after it.

**Cost.** Taking a machine out of `osds` no longer stops its OSD until its data have moved. On a machine that has the administrator's key and no role, `serve` waits for the monitors before it refuses to run.
