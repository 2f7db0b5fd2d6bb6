# A learner that went away kept every other member from rejoining

Scripts: `site/absent-learner-blocks-every-rejoin`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** One member of five lost its power while it caught up. A second came back empty, removed itself, and was refused as a learner for as long as the first was away.

**Cause.** etcd allows one learner, and a launcher removed only its own member.

**Fix.** A launcher evicts a learner that has not been at work for 5 s. No commit depends on a learner's disk, and [a late eviction lowers no quorum](../quorum-of-the-site.md#the-design). The evicted one finds out when it returns, and joins again.

**Test.** `tests/site/test_full_disks.py::test_two_members_that_are_being_replaced_leave_a_quorum_of_three`, and the two tests of learners that follow it.

**Cost.** An evicted learner copies the catalog again. Each eviction leaves one small key in etcd.
