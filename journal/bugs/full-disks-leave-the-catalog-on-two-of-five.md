# Members whose disks filled resigned, and two of five went on acknowledging

Scripts: `site/full-disks-leave-the-catalog-on-two-of-five`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Three of five members' disks filled in turn. Each removed itself, and the other two went on acknowledging chunks. When those two lost their disks, 57 of 164 chunks were lost.

**Cause.** Three failed starts were taken for an unusable disk, whatever their reason. And a launcher removed its member however few voters that left, which lowered etcd's quorum.

**Fix.** A failure counts against a disk only if it has room. A voter is removed only while the quorum stays a majority of the members that the site names, and a restored catalog takes no commit until that holds.
[The design](../quorum-of-the-site.md) has the argument. Monitors share the rule for full disks, and never leave their map. A monitor whose log cannot be read for want of room no longer passes for the least advanced.
The script now comes back by itself, with all of its 366 chunks.

**Test.** `tests/site/test_full_disks.py` and `tests/site/test_seats.py`.

**Cost.** A full disk counts as a machine that is away. If it is among the first majority after a power cut, the site waits for room, and `site status` says so.
