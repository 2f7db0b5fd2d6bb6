# A snapshot from the last moments before a crash cannot be told from the disk itself

Scripts: none, since it was found by reasoning about [the proof that a disk is current](old-osd-disk-loses-data.md). State: partly fixed.

**How it showed.** It was shown on real etcd members, monitors and OSDs. A disk is snapshotted, its server acknowledges more, and its launcher is killed or loses its
power before a witness has heard a later count. If that snapshot is put back, it passes as current. What was acknowledged in between is lost if a second
machine lacks it too, and those two agree on the past before the third is heard. With an erasure code no second machine is needed, since Ceph rolls every part back to the shortest log.

**Cause.** Counts are samples. Launchers hear each other once a second, so the gap is about two seconds before a crash. An OSD's witness is the quorum of
monitors, so its gap also includes any time before its end in which they had no quorum. A lone etcd member or monitor has no peer to be its witness.

**Fix.** Such a disk cannot be recognised, so it is kept from deciding anything without the others.

For etcd and the monitors, each launcher reads how far its stopped server's log has got (`site/positions.py`), and tells the others. While there is no
quorum, only a bare majority starts: those that are running already, and then the most advanced. It can agree on nothing without all of its members, so the best
log wins. The rest start once it has a quorum. A server that ends gives up its place, so that one unusable disk cannot hold up the others.

An OSD has a log for each placement group, so there is no one order in which OSDs could start. But a write is lost only if its group becomes active without any
holder of it. A launcher notes on the disk that its OSD has ended, and a disk with that note and a current count is proved. Any other OSD is held
(`site/ceph_admission.py`): its daemon runs, and the flag `noup` on its machine keeps it down. It comes up when either of two things is true.

- Fresh reports show that the others have agreed on every placement group without it. Its disk is then merely behind. With a code, it always gives them the time to do so.
- Every OSD that was up with it answers, or has been replaced or found to be old. The disk records the last map that it saw, and an OSD that has been down since then can hold nothing that it lacks.
  OSDs that wait for each other are let in by one command, once all their daemons are ready, and before any that had fallen behind them.

For all three, the gap is open again only if the one other server that has a write fails just as they start, or if an operator gives `--trust-disk`. For an OSD, a stall of a second
or so at that moment counts as failing.

A lone monitor now has the OSDs as its witnesses. One that finds an earlier count there than the monitor had confirmed stops, and so keeps its objects from a cluster whose maps have forked.

**Test.** `tests/site/test_etcd_restarts.py::test_a_snapshot_from_after_the_last_count_cannot_help_a_lagging_member_to_forget`,
`tests/site/test_etcd_restarts.py::test_two_snapshots_of_five_cannot_help_two_lagging_members_to_forget`,
`tests/site/test_ceph_disks.py::test_a_monitors_snapshot_from_after_the_last_count_cannot_help_another_to_forget`,
`tests/site/test_ceph_disks.py::test_an_osds_snapshot_from_after_the_last_count_cannot_help_another_to_forget`,
`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code`,
`tests/site/test_ceph_disks.py::test_after_a_power_cut_the_osds_wait_for_a_lost_one_until_it_is_given_up` and
`tests/site/test_ceph_disks.py::test_osds_do_not_serve_under_a_lone_monitor_that_was_rolled_back`.

With this fix, `python -m tests.faults.disks` made 26 restarts with seed 5. The site came back unaided each time, with everything that it had acknowledged.

`test_an_old_osd_cannot_help_a_lagging_one_to_forget` demanded that the lagging OSD came up while the informed one was away. It now demands that it waits, then starts it
with `--trust-disk`, and goes on as before.

**Cost.** Availability: after a stop of the whole site, the last member or monitor starts a few seconds after the others. One that restarts while the others
run without a quorum, because one of them hangs or they cannot reach each other, waits for them or for `--trust-disk`. An OSD that lost its power comes up some seconds later. If a
storage machine does not return from a power cut of the site, the other OSDs wait for an empty replacement or for an operator. Protocol: a witness's answer has one more field,
an OSD's record has three, and the monitors have two more kinds of key. Each OSD asks them one or two more questions a second.

**Why it stays open.** Two cases are left.

*An erasure code, when several OSDs lose their power together.* The fix above was tried on it, and the last writes are still lost. All the OSDs come up together, and Ceph takes a write that
one of them lacks for unfinished, and undoes it on the rest. On the disks, that looks the same as a write that the power cut really did interrupt. Keeping the write would be right in both cases, but Ceph
has no setting for that. Leaving out the OSD with the shortest log would do it, but after an ordinary power cut that is another OSD in each placement group, and a flag holds a whole OSD.
`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code_after_a_power_cut` is expected to fail. Three copies do not have this gap.

*A lone etcd member.* Its disk has the only copy of a commit, so the rollback itself destroys the commit, and no wait could bring it back. Nor can anything be sure to notice. Take one site that lost its power
just before a commit arrived, and another that acknowledged it, lost its power and was rolled back. Every disk of the two is the same, the store's included, unless the commit was also written to another disk before it was
acknowledged, and that is what a second member is. A mark in the store is one more sample. The same holds for the last two seconds of a lone monitor.
`tests/site/test_disks.py::test_a_snapshot_from_after_the_last_count_is_old` is expected to fail. Run three members and three monitors.
