# One machine with an old disk voted or answered, and acknowledged data were lost

Scripts: `site/old-osd-disk-loses-data`, `site/old-monitor-disk-ruins-the-store`, `site/etcd-snapshot-without-reboot`, `site/etcd-snapshot-at-maintenance`, `site/late-restored-member-erases-commits`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** One machine was behind because it had been away, a second came back with a backup or a snapshot of its disk, and the
third was late. The first two then agreed on the past. An old OSD cost every chunk of a sealed observation, an old monitor the whole
store, and an old etcd member its later commits. After a restore of the catalog, two members that started first served the old catalog, and
then deleted what they had committed to it.

**Cause.** Ceph's launchers trusted any folder that existed. etcd's launcher had witnesses, but also three ways round them. It trusted a
mount with the same number as before, although the kernel reuses those numbers. It trusted one witness that had heard its last count,
although that is just as true of a snapshot that was taken while the site was stopped. And after 10 s it stopped waiting for silent members.

**Fix.** There is one proof, in `site/disks.py`. A launcher counts up on its disk before its server starts, while it runs and after it
stops, and witnesses note the count. A disk is current if it is no copy, no witness has heard a higher count, and enough witnesses have answered.

- For an etcd member or a monitor, the witnesses are the launchers of the others (`site/witness.py`). Whatever it last did, it did with a
  majority. While only a minority of the disks are bad, one of that majority remembers, but it could be any one. So enough means all the
  others, or a majority of the cluster whose own disks are proved. A launcher that has been running all along needs no new proof. It reads
  its record before each write, and so notices a rollback under it. `--bootstrap` asks the same witnesses.
- For an OSD, the witness is the quorum of monitors, without which it could not start anyway. An old OSD is left in place until the others
  have every placement group, so that a site whose folders were all copied waits for an operator and loses nothing.
- A restored etcd member may start alone once. Its voucher is kept in memory, where no snapshot of the disk can bring it back.
- A condemned folder is renamed, and is deleted only when its successor has caught up.
- A Ceph disk from before this fix has no record. It is taken as current unless a witness has heard a count from it.

Counts leave one gap, which has [its own page](snapshot-after-the-last-count.md).

**Test.** `tests/site/test_disks.py`, `tests/site/test_ceph_disks.py`,
`tests/site/test_etcd_restarts.py::test_a_snapshot_of_a_stopped_site_cannot_help_a_lagging_member_to_forget`,
`tests/site/test_etcd_restarts.py::test_an_old_disk_cannot_help_a_lagging_member_to_forget` and
`tests/site/test_backup.py::test_old_disks_that_are_started_first_wait_for_the_restored_one`.

`python -m tests.faults.disks` mixes current, empty, copied and rolled-back disks with machines that are behind or late. Seeds 1 and 2 made 107
restarts between them. The site came back unaided every time, with all of its 4,993 commits and 2,385 objects. A site that 30df955 had written
was also upgraded, once a machine at a time and once all together, and kept its disks.

Four tests demanded the unsafe behaviour, and were replaced. A member that restarts beside a lost machine must now keep its identity and every
commit, and serve again unaided once that machine is back with an empty disk. Two members that return from a power cut must wait, say for whom,
and serve with `--trust-disk`. Old members that start before a restored one must not answer at all. The table of verdicts follows the new rule.

**Cost.** Availability: with one machine of three away, a power cut or a restart of `serve` on another stops the catalog and the monitors until
the missing machine's `serve` answers, or an operator gives `--trust-disk`. A first start needs every member. Starting and stopping wait
for the witnesses, which ask once a second. Protocol: each monitor has one more port, and each OSD writes one of the monitors' keys every second, or less
often beyond 20 OSDs. A launcher stays running beside each monitor and OSD. Replacing an old OSD unaided needs room for two OSDs' files.

**Review.** An independent review ran the campaign with seed 31, and tried two empty disks of five, two snapshots of five, an old OSD of a 2+2 code, `--trust-disk` before late witnesses, and a
restore whose voucher was lost and then planted by another user. Nothing was lost. It showed the gap on real servers, and closed it for etcd and the monitors.
It also made a new OSD check for room first, since the launcher would otherwise have tried to reserve it every second, on the disk that etcd uses.
Of the replaced tests, those of the power cut, the restore and the verdicts are as strict as the new rule allows. The "reboot" case had become the same as "stop",
since nothing reads the mount any more. But that test no longer made sure that a member ever waited beside the lost machine, and now it does.
