# Restarting etcd without giving up its quorum

This page describes the second launcher. Two of its three proofs, that the file system had stayed mounted and that one witness had
heard the member to the end, later proved unsound and were removed, and so was its wait of 10 s after a restore.
[An old disk votes or answers](bugs/old-osd-disk-loses-data.md) gives the present rule, which also covers Ceph. [Five voters](five-voters.md) extends it.

## The problem

Raft trusts a member to remember its log and its votes. Suppose that members A and B have committed a
change that C lacks, A's disk is rolled back, and B is lost. A then votes for C, and the change is gone.

Our first launcher therefore distrusted every disk. Whenever the others had a quorum, it removed the
member, emptied its disk and added it again as a learner. For about two seconds of **every** restart the
cluster had two voters and needed both. An outside check lost another machine in those seconds, and the
catalog never came back. The launcher also trusted any disk when the others had no quorum, which is
exactly the case above. So it took the risk where there was no need, and no care where there was.

## What can be known

Compare two histories. In the first, all three machines lose power, and B never returns. In the second,
A's disk is copied at that same moment, A and B work on for an hour, and then the copy is put back and B
is lost. The contents of A's and C's disks are the same in both. No rule that reads only their contents
can both serve in the first and refuse in the second. The evidence has to come from elsewhere, or the
cluster must wait for B, which means that it does not survive a power cut and a lost machine together.

## The options

We reasoned about the first five and built the last.

| design | a restart and a lost machine | an old disk, with a lagging member |
|---|---|---|
| Always rejoin as a learner (the first launcher) | **lost for good** | votes, if there is no quorum |
| Always trust the disk (plain etcd) | survived | votes |
| Add the learner first, and remove the old member last | survived, by falling back on the old disk | votes in that same fall-back. It also needs two servers and two sets of ports on one machine |
| Seal the disk at a clean stop, and leave the seal with the others | only after a clean stop, and not after a crash or a power cut | refused |
| Keep a count in etcd itself, and read it from a survivor | not if the survivor restarts too: etcd 3.4 answers nothing until it has first had a quorum | refused only while a survivor stays up |
| **Witnesses outside etcd, and evidence from the kernel** | survived | refused, with one exception below |

## The design

While etcd runs, its launcher adds one to a count on the disk every second. Each launcher asks the others
for their counts, on a port of its own, and notes the highest on its own disk. This needs no quorum.
At a start, `deploy.etcd_disk.judge` decides:

1. The disk is **old** if it has no log, if a witness has heard a higher count than it holds, or if its
   files are not the ones that were written (the record holds two inode numbers and a change time, which
   no copy can keep). The last test catches a restore by `cp`, `tar` or `rsync` with no witness at all.
2. Otherwise it is **current** if any of these holds:
    - The file system has stayed mounted since etcd last ran, so no snapshot can have been put back. This is
      every restart of the process.
    - A witness heard this member to within three counts of the disk's. This is a reboot or a power cut.
    - A majority of the whole cluster, not counting this member, has answered. Whatever this member helped
      to commit later, one of them was there to hear it.
3. Otherwise the member waits. Its only witness was down before it stopped, so that witness lags, and this
   disk would be the only evidence of what was committed. An operator can overrule it with `--trust-disk`.

A launcher tells its count only while etcd runs. In our first sketch it told it while it waited too, and an
old disk would then have taught a lagging witness the very count that it needed to be vouched for.

Only an old disk leaves the cluster and rejoins as a learner. Losing another machine during that is the loss
of two disks of three, which no cluster of three survives. `backup --from-disk` rebuilds from the third.

**What remains** is the second history above: a snapshot of a whole disk, taken within about four seconds of the
moment when the only surviving witness lost touch, or put back without a reboot under the same mount number
while no witness that heard more is up. **What it costs** is one synced sector a second, a third port, and an
operator's word in one case where plain etcd would have served: C is down, then A reboots, and B is lost.

## Backups

A backup is etcd's own snapshot, so that standard tools can read it. A dump through the catalog's interface would
have served SQLite too, but it loses the versions by which the queue is ordered, and SeaweedFS's names.

A restored cluster gives out revisions for a second time, and Skyfacet's fences are revisions. etcd 3.4 cannot
skip revisions ahead. So the restore deletes `leader` before any node can connect, and gives the cluster a new
id, which a client that knew the old id refuses.

The restore makes a cluster of one member, whose record says that it has heard enormous counts from the others.
Their surviving disks are thus old by the ordinary rule, and they rejoin as learners. We guessed that this made
the order of starting irrelevant. The first test showed otherwise: two old members that start before the restored one
vouch for each other, and serve the old catalog until they hear from it. They cannot know better, so the runbook
gives the order, and a second test shows that they give way when it is not followed.

That left a race for anyone who starts all the members at once, as a service manager does. So a launcher that starts and finds no
member running now waits up to 10 s for the silent launchers. It costs those 10 s when a whole cluster starts with a machine missing.

SeaweedFS's names for objects are in the same etcd, and go back with it. Our first test deleted a run after the
backup and found it sound after the restore, since SeaweedFS still reads deleted bytes until it vacuums. With a vacuum
added, its gateways answered 500 for those names, and `verify` retried for ever. `repair --after-restore` now drops a name
whose bytes every copy's server denies having, so that the object is plainly lost.

## Tests

`tests/deploy/test_etcd_restarts.py` runs checked clients while a member is stopped, killed or rebooted, and
destroys another before its return and 0.5, 1 and 2 s into it. It rolls a disk back both by copying and in place, as
a snapshot does, beside a lagging member, and requires that nothing is served until the informed member returns.
[Campaigns 11 and 12](separate-machines.md) lost a real machine during a restart and during a power cut.
