# `site status` succeeded while Ceph lacked copies, or held nothing at all

Scripts: `site/status-succeeds-without-the-copies`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** It succeeded five times of five after every OSD had started on an empty folder, and just after a machine had lost its disk.

**Cause.** It took "stale+active+clean" for clean, and trusted maps and figures that outlast the daemons which they describe.

**Fix.** It asks each monitor and each machine's OSD itself. Each OSD is made to report at once, and the check waits until the manager has those reports. Every placement group must then be active and clean, with all its copies on OSDs that answered.

**Test.** `tests/site/test_ceph.py::test_status_takes_no_word_for_a_daemon_that_has_stopped_or_a_disk_that_is_gone`

**Cost.** The command waits for the manager's next summary, and for 5 s if a daemon is silent. It fails while no manager answers.
