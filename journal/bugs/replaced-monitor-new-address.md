# A monitor whose machine was replaced by one with another address never started

Scripts: `site/replaced-monitor-new-address`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The new machine had the old name, as the guide asks. Its monitor tried for ever to listen on the old address, and `site status` never succeeded.

**Cause.** A monitor listens where the monitors' map says, and the launcher copied that map as it was.

**Fix.** Before a launcher copies the map for an empty disk, it has the quorum correct its address there, and waits until the map shows it.

**Test.** `tests/site/test_ceph_disks.py::test_a_monitor_that_is_replaced_may_have_another_address`

**Cost.** None.
