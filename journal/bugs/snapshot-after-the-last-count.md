# A snapshot from the last moments before a crash cannot be told from the disk itself

Scripts: none, since it was found by reasoning about [the proof that a disk is current](old-osd-disk-loses-data.md). State: partly fixed.

Found by: reading the code.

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

With a code, it is not enough that all come up together, since Ceph would take a write that one lacks for unfinished, and undo it. But as soon as every part has a write, each OSD notes on its disk that
it is final. So each held OSD's launcher reads its logs before the daemon starts (`site/ceph_logs.py`), and those that wait for each other compare them. One that lacks a write which others call final
is an old disk, and is replaced. There must be at least as many of those others as the code has parts of data, and one must have all its objects, because Ceph may let an OSD that is catching up call any write final.

A lone monitor now has the OSDs as its witnesses. One that finds an earlier count there than the monitor had confirmed stops, and so keeps its objects from a cluster whose maps have forked.
The count is kept under two keys in turn, since a request that was under way is sent again to the monitor that comes back.

**Test.** `tests/site/test_etcd_restarts.py::test_a_snapshot_from_after_the_last_count_cannot_help_a_lagging_member_to_forget`,
`tests/site/test_etcd_restarts.py::test_two_snapshots_of_five_cannot_help_two_lagging_members_to_forget`,
`tests/site/test_ceph_disks.py::test_a_monitors_snapshot_from_after_the_last_count_cannot_help_another_to_forget`,
`tests/site/test_ceph_disks.py::test_an_osds_snapshot_from_after_the_last_count_cannot_help_another_to_forget`,
`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code`,
`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code_after_a_power_cut`,
`tests/site/test_ceph_disks.py::test_only_the_lack_of_a_write_that_enough_others_call_final_shows_a_rollback`,
`tests/site/test_ceph_disks.py::test_an_osd_whose_logs_cannot_be_read_withdraws_those_of_its_last_start`,
`tests/site/test_ceph_disks.py::test_a_new_osd_that_loses_power_at_once_does_not_blame_the_monitors`,
`tests/site/test_ceph_disks.py::test_a_count_that_is_sent_again_cannot_hide_the_monitors_rollback`,
`tests/site/test_ceph_disks.py::test_after_a_power_cut_the_osds_wait_for_a_lost_one_until_it_is_given_up` and
`tests/site/test_ceph_disks.py::test_osds_do_not_serve_under_a_lone_monitor_that_was_rolled_back`.

With this fix, `python -m tests.faults.disks` made 26 restarts with seed 5. The site came back unaided each time, with everything that it had acknowledged.

`test_an_old_osd_cannot_help_a_lagging_one_to_forget` demanded that the lagging OSD came up while the informed one was away. It now demands that it waits, then starts it
with `--trust-disk`, and goes on as before.

**Cost.** Availability: after a stop of the whole site, the last member or monitor starts a few seconds after the others. One that restarts while the others
run without a quorum, because one of them hangs or they cannot reach each other, waits for them or for `--trust-disk`. An OSD that lost its power comes up some seconds later. If a
storage machine does not return from a power cut of the site, the other OSDs wait for an empty replacement or for an operator. Protocol: a witness's answer has one more field,
an OSD's record has three, and the monitors have four more kinds of key. Each OSD asks them one or two more questions a second, and a lone monitor four.
With a code, a held OSD first reads its logs, which took 1.6 s for 1,850 entries and 3.9 s for 28,700. A busy OSD has ten times as many or more. Only Ceph 16's format is understood, and with another nothing is compared.

**Review.** An independent review cut the power of one machine, of two, and of all, also with one late, with one lost earlier, and twice running. It did so with three copies and with a code on five OSDs, and the site came back
unaided each time, in 8 to 18 s. It added the comparison of logs, which blamed no OSD in five power cuts, three of them in the middle of writes. It found that a count which was under way could hide a lone monitor's rollback, which
could also have failed that test by chance. The replaced test is as strict: it makes the same demands of the old OSD, and one more of the lagging one. The argument about a lone etcd member holds.

A second review attacked the comparison, and mended four faults. Two OSDs that were rolled back together excused each other, and all 20 of the last objects were lost. OSDs that were all catching up could outvote a sound one, which was
shown only with made-up logs. A machine without `ceph-kvstore-tool` could not start a held OSD. And a replacement that lost its power in its first second took a lone monitor for rolled back. The test of the rule keeps all its clauses.
Another review confirmed that by reading, and that the first case of the test of a power cut is the old test.
So did [the audit](../earlier-audits.md): the test of the rule has a new name and three more assertions, and is stricter.
Three power cuts in the middle of writes, two of them with an OSD still to be filled, then blamed nobody. With three of five OSDs of a 2+2 code rolled back, all three waited, no disk was set aside, and
`--trust-disk` brought back every object from before the snapshots. A blamed disk is renamed only once the others have every placement group, and is deleted only once every group is clean. With copies, no log is read.
Merging placement groups, which Skyfacet never does, was not tried.

**Two more cases that were closed.** With a code, the OSDs that kept running could be too few to go on without the one that was rolled back, and Ceph does not tell what a running OSD calls final.
A held OSD now *summons* the running members of each of its groups that is not active. Each stops in good order, publishes its logs and starts again, and the same comparison follows. So an OSD that merely crashed in the middle of writes
still keeps its disk, and comes up unaided. To wait whenever its log was shorter would have stopped the store after any such crash beside an absent machine.

With copies, OSDs that waited for each other were let in together, and the one that had the writes could stall while the others agreed without it. Now their logs are compared too. One that has writes which another lacks, and lacks none of the other's,
goes first. The other waits until it answers and its groups have settled.

`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_the_writes_of_a_code_that_lacks_a_part` and `test_an_osds_last_snapshot_cannot_undo_writes_whose_other_holder_stalls_as_it_starts` replace the expected failures of the same names.
The first waited for the old disk to come up, and now also accepts that it is found old. It demands the same objects, and has a case without a rollback. The second could never have passed, since it demanded to read objects whose only holder
was never started. That OSD now starts, stalls while it is called ready, and then goes on, after which every object must be sound.

These cost availability. With copies, a held OSD now reads its logs too, which takes as long as with a code. A summoned OSD is away for that long, and so are its other groups if several are summoned. Each OSD of a code asks the monitors one more question a second.
A launcher of an earlier version answers no summons, so the held OSD waits until that machine is upgraded, or for `--trust-disk`.

**The last three cases** were closed by [acknowledging only what every copy holds](../whole-writes.md), and by demanding three voters. No rule about disks could close them.

*With a code, a write that the others do not yet call final.* They note that a moment after it is acknowledged. If they lose their power in that moment, and one disk is rolled back to just before the write, every disk is as it would be
had the power failed during the write. To keep every such write would mean replacing disks after each power cut, or changing how Ceph chooses a log.
A writer now makes the write final itself, with a second one, before it acknowledges it: `tests/site/test_ceph_disks.py::test_a_coded_stripe_is_final_as_soon_as_its_writer_goes_on`.

*With copies, the one other OSD that has a write fails just as the rolled-back one comes up,* or an operator gives `--trust-disk`. That is still harmful if the two had to start together, because each lacked a write of the other's,
or if the lagging OSD joins only afterwards. Ceph peers with the OSDs that are up, and has no way to bring up two as one. It takes three faults: an OSD that lags, a rollback, and a failure within about a second.
`tests/site/test_ceph_disks.py::test_an_osds_last_snapshot_cannot_undo_writes_whose_other_holder_fails_as_it_comes_up` prolongs that second, and lost all of its 20 objects.
It now passes, since no write that a lagging OSD lacks is acknowledged: see also `tests/store/test_whole_writes.py`.

No rule for letting an OSD in can close this, since the holder can fail just after any decision, and Ceph cannot make one OSD's start depend on another's being up. So the test was also tried with the flag `nodown` on the holder.
No group became active while it was dead, but all 20 objects were lost once it was started again: a launcher marks its own OSD down after a crash, which that flag does not prevent.
A whole fix of that kind was not written. Every restart and fence would have to wait for the OSDs that have yet to peer with that one, and something would have to lift the flag when a launcher dies.
Until it did, a second crash would stop the store, even where no disk had been rolled back.

*A lone etcd member.* Its disk has the only copy of a commit, so the rollback itself destroys the commit, and no wait could bring it back. Nor can anything be sure to notice. Take one site that lost its power
just before a commit arrived, and another that acknowledged it, lost its power and was rolled back. Every disk of the two is the same, the store's included, unless the commit was also written to another disk before it was
acknowledged, and that is what a second member is. A mark in the store is one more sample. The same holds for the last two seconds of a lone monitor.
So a site of several machines is refused unless it has three members and three monitors: `tests/site/test_racks.py::test_a_site_that_one_disk_or_rack_could_harm_is_refused`.
A site of one machine keeps [the limit](../../docs/ceph.md#limits). Its expected failure is `tests/site/test_disks.py::test_a_snapshot_from_after_the_last_count_is_old`.

**Review.** An independent review ran this writer and 111f88ec's together, on five OSDs in four racks. Ceph's map kept changing, two OSDs were marked down in turn, and then a rack was killed and not rebuilt.
After 30 s more it killed everything, and counted each acknowledged stripe on the stopped disks with `ceph-objectstore-tool`. All 1,023 of this writer's were on three disks. Of the old writer's 1,183, 677 were on two.
The slowest puts took 5.5 and 5.4 s. A code was not tried in this way.

On the healthy site, on three busy cores, the two writers took turns at twelve puts of 24 MiB from six threads. The old one gave 193, 308 and 214 MB/s, and this one 236, 203 and 258.
