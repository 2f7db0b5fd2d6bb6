# After a power cut while data were moving, OSDs waited for each other for ever

Scripts: `osds-wait-for-one-that-is-moving`. State: fixed.

Found by: an independent tester of the storage fixes.

**How it showed.** Four OSDs lost power during a write, while one was being removed. The one with the latest write came up, and the other three never did. This was a regression of ebfceef.

**Cause.** [They wait for the groups that a running OSD leads to settle](snapshot-after-the-last-count.md), and went by the manager's last report of who leads. That OSD had led some only while their data moved, so nobody reported those again.

**Fix.** For a group whose report is stale, the monitors' current map says whether any running OSD has it.

**Test.** `tests/site/test_disks.py::test_no_osd_waits_for_a_report_of_a_group_that_its_last_primary_has_let_go`

**Cost.** A held OSD asks the monitors about each such group.
