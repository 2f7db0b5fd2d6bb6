# A snapshot from the last moments before a crash cannot be told from the disk itself

Scripts: none, since it was found by reasoning about [the proof that a disk is current](old-osd-disk-loses-data.md). State: partly fixed.

**How it showed.** An independent review showed it on real etcd and on real monitors, where the two that lacked a commit formed a quorum. A disk is snapshotted, its server acknowledges more, and its launcher is killed or loses its
power before a witness has heard a later count. If that snapshot is put back, it passes as current. What was acknowledged in between is lost if a second
machine lacks it too, and those two agree on the past before the third is heard.

**Cause.** Counts are samples. Launchers hear each other once a second, so the gap is about two seconds before a crash. An OSD's witness is the quorum of
monitors, so its gap also includes any time before its end in which they had no quorum. A lone etcd member or monitor has no witness at all.

**Fix.** For etcd and the monitors, each launcher reads how far its stopped server's log has got (`site/positions.py`), and tells the others. While there is no
quorum, only a bare majority starts: those that are running already, and then the most advanced. It can agree on nothing without all of its members, so the best
log wins. The rest start once it has a quorum. A server that ends gives up its place, so that one unusable disk cannot hold up the others. The gap is open again
only if the best disk's server ends too, in those same seconds, or if an operator gives `--trust-disk`.

It is still open for an OSD, and for a lone member or monitor. An OSD has a log for each placement group, so there is no one order in which OSDs could start, and
they cannot all wait for each other. A launcher counts before its server starts and after an orderly stop, which closes the gap at both of those ends. Stopping an
OSD whenever the monitors have no quorum would shorten its gap, but would stop reads too. An operator who knows that a disk was rolled back should empty it.

**Test.** `tests/site/test_etcd_restarts.py::test_a_snapshot_from_after_the_last_count_cannot_help_a_lagging_member_to_forget`,
`tests/site/test_etcd_restarts.py::test_two_snapshots_of_five_cannot_help_two_lagging_members_to_forget` and
`tests/site/test_ceph_disks.py::test_a_monitors_snapshot_from_after_the_last_count_cannot_help_another_to_forget`.
`tests/site/test_disks.py::test_a_snapshot_from_after_the_last_count_is_old` shows what is left, and is expected to fail.

**Cost.** Availability: after a stop of the whole site, the last member or monitor starts a few seconds after the others. One that restarts while the others
run without a quorum, because one of them hangs or they cannot reach each other, waits for them or for `--trust-disk`. Protocol: a witness's answer has one more field.
