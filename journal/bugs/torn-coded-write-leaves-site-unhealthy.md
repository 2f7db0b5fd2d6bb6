# With an erasure code, one unfinished write kept a site from healing

Scripts: `torn-coded-write-leaves-site-unhealthy`. State: fixed.

Found by: an independent review of the fix for [two empty disks](two-empty-disks-after-a-shutdown-strand-data.md).

**How it showed.** A site with "2+2" was shut down in turn under an ingest, and two machines came back empty. Every acknowledged chunk could be read, but `site status` failed for good, and the replaced OSDs were never removed.

**Cause.** Ceph takes a write on three parts of four, although Skyfacet does not acknowledge it. Such a stripe had one part left. Ceph called it unfound, and so never finished mending its placement group.

**Fix.** The watchers delete a group's unfound stripes if the index shows that no stored object has any of them, and every absent OSD that might hold one has been given up. A stripe of a stored object is still left to the operator.

**Test.** `tests/site/test_ceph_losses.py::test_a_coded_site_heals_although_a_write_that_never_finished_is_lost`, and the rule's own test above it.

**Cost.** Ceph gives up all of a group's unfound stripes at once. An object whose last sound copy rots between the check and that command would show as missing, and not as damaged.
