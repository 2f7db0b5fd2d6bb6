# Keeping etcd's quorum at the site's majority

## The problem

Every argument about disks assumes that a commit is on a majority of the members that the site names. etcd only knows its present voters, and a launcher replaced a member by removing it first.
Five voters and four both need three, so one removal was harmless. Two left a quorum of two. [An independent review](bugs/full-disks-leave-the-catalog-on-two-of-five.md) filled three disks, and lost 57 of 164 chunks with the other two.

## The options

We reasoned about these, and built the last.

| option | against |
|---|---|
| Count the voters, and then remove | Two launchers that come back together both count five. etcd has no conditional removal |
| Always promote the successor first | Three voters become four for a moment, and need all three that run. A power cut then stops the site, since only a bare majority starts. Losing the new disk then needs a restore |
| Let the one learner's place be the lock | A learner that goes away [must be evicted](bugs/absent-learner-blocks-every-rejoin.md), and a lock that expires rests on a clock |
| Each marks its seat, and then counts the unmarked | Safe, but two that mark together both stay, and the next promotion makes six voters |
| Have clients count the voters before each commit | The count may change before the commit arrives |
| **One address, from which alone a voter is removed** | |

## The design

etcd refuses to give two members one peer URL. So a launcher moves its dead seat to `unixs://retired:0`, which also frees its own address for a learner. Anyone may remove the seat that is there, if enough others vote: four of five, or two of three.
Nothing else can be removed until that seat has gone, so the count cannot fall between the reading and the removal, however late either is. If too few vote, the seat stays as a silent voter until its successor has been promoted.
The number of voters thus moves between four and five, or two and three, and the quorum never moves.

Three things were not foreseen.

- **An eviction can arrive after the learner's promotion**, and then removes a voter that somebody has counted. We first meant to mark the learner's address too, but as we recalled it, etcd 3.4 forgets that a member is a learner when its address changes, so that was not tried.
  The evictor writes the seat's id under a key, and then looks again. Whoever counts reads the seats first and those keys second, so one of the two sees the other. An evictor that finds a voter takes its key back.
- **A new member takes its id from whichever peer answers first**, if that peer's list has the same addresses. In a test under load, a lagging peer gave an empty disk its old id, and it hung for good.
  With a retired seat, that id might still vote. So a retired seat has a second address, which no earlier list can have, and a launcher starts again if its learner's log is not for the seat that it has.
- **A restored catalog begins with one voter.** It now holds a key until its quorum is the site's majority, and a client reads that key before its first commit.

`tests/site/test_seats.py` runs these steps against etcd's rules for members, while other launchers' steps overtake each request.

A site that grows from three members to five commits on two of three until the fourth has been promoted. That is the promise which it had, and `site status` fails until all five vote.

## A full disk

Three failed starts used to mean an unusable disk, whatever their cause. Now a failure counts only if there is room for a second copy of the folder and for etcd's two reserved log files.
The launcher reserves those 128 MiB for a moment, because no figure shows a quota or a file system that has become read-only. Otherwise the member keeps its disk, its seat and its place in the first quorum, and tries again every two seconds or so.

We sketched a rule by which a full disk would give way after a power cut, unless its log was the latest. It could then start again beside a rolled-back disk, before the holder had.
So a full disk counts as a machine that is away: if it is among the first majority after a power cut, the site waits for room.

## What it costs

A replacement makes three to five more requests to etcd, and a process's first commit reads another key in place of the one that it read before. A member is replaced only if its machine has room for both copies.
