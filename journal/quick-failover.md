# Losing a node in seconds

## The problem

An audit on separate machines timed what one fault adds to a 15 s pass. A silent worker added 6 to 11 s, the
loss of the leader 30 s, and a link at 100 Mbit/s 45 to 113 s. The leader's 30 s had three parts: 11 s for the
lease, 11 s in which the new coordinator waited for the dead node, and the loss of every facet with Ray's head.
[The first design](failover.md) chose those timers, and still describes the election.

## Decisions

**Ray's head keeps its state in Redis, and two standbys replicate it.** A prototype had measured three designs
on five nodes, with the leader frozen halfway through an 11 s invert:

| design | added |
|---|---|
| shorter timers alone | 13 to 14 s |
| a new Ray cluster, with the facets in shared memory | 7 to 9 s |
| a new head on a replica of Redis, with no facets on the leader | 4.4 to 5.1 s |

The prototype ran a replica on every node. At 500 nodes each new leader would then send its whole state 499
times, so the leader names two standbys in its lease. A node without a usable copy waits 2 s longer than the
lease, which lets a standby win. A leader that restarts, or loses its Redis, releases the lease for the same
reason. A copy is offered only once a coordinator has run on it. A state that is corrupt therefore leads to
one cold start, and cannot pass from leader to leader.

**A relay gives the head a fixed address.** Raylets and workers are told the head's address once. Each
supervisor relays a loopback port to the present head, and cuts its connections at each epoch. Raylets no
longer exit when they lose the head, so the relay also tells whether a node is still in touch with it.

That alone was not enough. A leader woke before Ray had declared it dead, and its raylet never started another
worker. The new head had told it to subscribe again, and it had done so through a relay that still led to the old head,
so it never learnt of the new coordinator's job. Any node could lose that race while the old head lives. Each supervisor
now repeats that request once its relay has moved. In case Ray has other such states, it also replaces a raylet that has
not started a wanted worker in 100 s.

**Nobody kills but a worker's own supervisor.** In the prototype an old coordinator woke, and killed a live facet
through its old head. Now a coordinator commits a roster for each node, fenced like any other commit. A worker's
name holds its coordinator's fence and a serial number, and a roster says nothing of later ones. So a roster
may be written late, or read stale, and still kills no wanted worker. The same record tells a new coordinator
whom to adopt, and removes any worker that a deposed one managed to start. A command port on each supervisor
would have done only the first of these, and would have needed its own credential.

**Every call carries the fence.** A worker refuses a coordinator that is older than the newest that it has heard.
Calls that free something hold the fence's lock while they run, so none can take effect after a successor has asked
what the worker holds.

**Silence is judged against the other nodes, and against the recent past.** One process may be silent for seconds
while it holds Python's lock, so its limit stays at 8 s. All of a node's workers being silent at once has no such
cause, so that limit is 2.5 s, provided that most other nodes answer meanwhile. Both rise to four times the
slowest recent ping, up to 15 s. When a worker is retired, its peers are told, since each of them would otherwise
wait 12 s for it while holding a thread and some credit.

**A slow link is found by the quickest of four timed exchanges.** The time of a unit or of a pull cannot tell a slow
link from a busy processor, and a slow node makes everyone else's pulls slow too. But no exchange of 2 MiB each way
over 100 Mbit/s can take under 0.34 s, whereas a busy processor lets one through now and then. The four are made
by different workers with different peers. The node's workers are then retired as if it were dead. Their replacements
get facets only if nothing else has room, so a run that needs that node's memory still ends.

The first version of that rule was wrong. On 32 machines, an invert of 65,536 pixels saturated every link with its exchange.
The rule then retired a healthy node every 3 to 5 s, and the run never passed 0%. A full queue makes every exchange slow
too, which no test on one machine had shown. Now a slow exchange counts only if the interfaces at both ends carry under
40 MB/s. As a second guard, alarms are 20 s apart, and one whose node is quick once it is idle turns the rule off for ten
minutes, and twice as long each time. Nodes that share an address are not timed at all.

**The leader gets no facets if four other nodes can share them.** With fewer, the others would each have a third more
to do or worse, in every pass. Facets that a new leader already holds stay where they are.
At first the planner did not know of this. With 64 facets on 32 nodes it counted two for each worker, and two workers got three.
The planner and the coordinator now share one rule (`planning.memory.can_spare_leader`). It spares the leader only if that gives
no worker more facets than before, or if a quarter of each worker's memory still stays free. Planning every run for one node fewer would
have been simpler, but would have left that run room for only one of its two w-planes.
A real predict of 16 facets on six local nodes, four to a worker, peaked at 5,925 MiB where the plan now says 6,685.

**The lease is 3 s, and is renewed in a thread.** A commit to a dead member of etcd hangs for 5 s, which would
outlast the lease. The leader's next look finds a live member after 1.5 s, and renews through that one.

**A clock that is set back replaces the head.** Some of Ray's timers use the time of day. The supervisor compares
that with the monotonic clock, and a new head now costs little. Skyfacet's own deadlines never used it.

**A new coordinator adopts a pass under its old job id.** Nothing is handed over, since a facet's ledger already says what
it holds. The id contains a checksum of the step, so a job is adopted only for the very same computation. Attempts and
incarnations are numbered from the coordinator's fence, so old and new never collide. Loading a facet that is already
resident only reads its ledger, which makes adoption the ordinary path of placement. A coordinator that is ending no longer
frees its jobs. Two things are still lost with a coordinator: facets whose tiles were written in its last moments, and steps
that read no visibilities.

## A lost facet

[Earlier](replay.md) we chose to grid again, because a log in the store would have charged every pass in store traffic.
A log on each gridder's own disk costs the store nothing. It dies with its node, but that is one node's share of the units.

The first plan was to replay a logged unit as an ordinary attempt, which loads it into the outbox. At full size a unit takes
minutes, so each replay would have waited behind two of them. Instead the gridder cuts straight from the file, one subgrid at
a time, and a replay is only a second offer of the same attempt. It needs no place in the outbox and no call to the gridder.

Processor seconds for four units of a hundred, on a crowded machine:

| data | gridding | their images | writing the log | cutting one facet from it |
|---|---|---|---|---|
| `wedge` | 1.21 | 10 MB | 0.007 (0.6%) | 0.007 |
| `cored` | 0.49 | 14 MB | 0.009 (1.9%) | 0.011 |
| `standin`, 20 dumps, 4,096 pixels | 0.87 | 30 MB | 0.100 (11.5%) | 0.036 |

So a replay is 24 to 170 times cheaper than gridding again. We had expected the log to cost about 2% throughout. The last row
was the process's first, and may be the price of fresh pages, but sparse data do have large images for their cost. A gridder
therefore stops logging whenever that has taken more than 2% of its time, and the units that it skips are gridded again.

Checkpoints are as they were. Float32 would halve them, but each restore would add an error of 3e-8, and nothing bounds the
number of restores. That needs a count of roundings in each checkpoint, and a return to float64 after a few.

## Measured

### On one machine

    python -m benchmarks.recovery standin --set dumps=20 --set size=4096 --jobs invert --baseline-runs 2

Five nodes of one core and three members of etcd, each in a network namespace, with the store in a folder in memory and
generated data. The machine's load was 40 to 140 on 32 cores. Inverts and predicts had 8 of those cores nearly to themselves,
but ingests shared the other 24. The figures are the seconds added by a fault at 15%, 50% and 85% of the job, in single trials.
The inverts were measured before the log was limited to 2% of a gridder's time.

| fault | invert, 8.3 s | predict, 4.6 s (12 dumps) | ingest, 10 to 14 s (6 dumps) |
|---|---|---|---|
| a worker is silent | 2.2, 2.3, 4.8 | 3.4, 3.2, 2.8 | -0.7, 8.3, -1.5 |
| it crashes | 1.8, 2.6, 3.1 | | 4.0, 3.9, 5.2 |
| it is frozen | 1.4, 2.3, 4.3 | | |
| its link is slow | 1.9, 2.7, 2.5 | 4.3, 1.3, 0.9 | 24.0, -4.1, and one that ended before its fault |
| the leader is frozen | 5.0, 6.9, 4.9 | 3.0, 4.2, 5.2 | 9.8, 12.0, 22.6 |
| the leader and etcd's leader are silent | 7.5, 6.3, 5.4 | 6.7, 4.5, 5.5 | 6.2, 8.0, 9.1 |

An upload waits 10 s for a frozen node. The 22.6 s looks like two such waits, since the process that seals had not sent any
chunks and so did not know of the fault. It now makes a quick request first. Shortening the 10 s would repeat uploads whenever
the store is slow, so that needs a separate check of whether the node is alive, which has not been built.

With 48 nodes the machine's load passed 400, and undisturbed passes took 37 and 83 s, so no fault could be timed. In those five
minutes no worker was retired and no leader deposed.

In the simulation, 40,000 faults with all these mechanisms broke no promise. The planted bug `no-fence` was no longer caught,
because a deposed coordinator is now stopped before it can commit. That bug now removes the other checks of the fence too.

### On separate machines

Nine independent sites ran at once, one for each job and each moment of the fault, with `--timetable`. Each had eight machines
of 4 cores: three for etcd and Ceph with three copies, four more nodes, and a client. One of the first three was also a node,
and led at first. The data were `standin` at 4,096 pixels: 64 generated dumps for the invert, and 8 for the others. Traffic
passed through tunnels that use the machines' cores, and processors differ between machines. Each fault lasted 22 to 26 s.
Every answer was right.

| fault | invert, 9 to 10 s | predict, 13 to 17 s | ingest, 22 to 24 s |
|---|---|---|---|
| the machine that leads Skyfacet and etcd is silent | 11.6, 13.5, 10.9 | none | none, 8.6, 3.4 |
| a worker is silent | 5.0, 3.6, 10.8 | 1.0, 2.3, 7.7 | 5.1, 11.9, 0.3 |
| it loses power | 2.1, 3.0, 8.9 | 0.0, 4.1, 3.8 | 2.6, 0.7, 8.7 |
| its link is slow | 17.8, 18.4, 19.5 | 3.8, 6.1, -0.1 | 17.1, 18.0, 14.0 |
| the leader is frozen | 9.9, 9.3, 13.3 | 9.3, 9.7, 11.0 | 4.9, 8.7, 0.9 |
| its clock jumps forward | 2.4, 0.2, -0.3 | none, 0.0, -1.7 | 0.0, -2.5, -0.7 |
| a storage machine is silent | 1.4, 3.2, 5.8 | 13.4, 10.4, 10.7 | 6.6, 7.2, 11.9 |
| its disk is slow | 6.7, 12.5, 8.6 | 31.3, 9.7, 7.6 | 13.8, 11.7, 8.7 |

"None" is a trial that could not start in time. At three sites (predict at 15% and 50%, ingest at 15%) the first fault
struck during the undisturbed runs. Their figures are therefore taken from the quickest run seen at that site.

What this showed at the time. [Later work](slow-and-repeated-faults.md) mended the first and third of these, and made the missing measurements.

- **A slow link takes 10 to 20 s to find in an invert**, against 2 s on one machine. The likely cause is the guard against false
  alarms, since exchanges with busy peers do not count. Senders of an ingest do not avoid a slow node at all.
- **The link rule still raised one false alarm**, on a machine that also served Ceph, while another node was cut off.
  It has not been tried again on the 32 saturated machines where it first failed.
- **The log saved little.** After a late loss, 0 to 5 units came from logs and 67 to 80 were gridded again. We blamed the limit of 2%,
  which was wrong.
- A frozen leader cost twice what it does on one machine. Where those seconds go has not been measured.
- A coordinator or a head that hangs while its node is well is still replaced only after 15 or 12 s. A leader that is cut off
  from the other nodes, but not from the catalog, gives way after about 30 s.
- Not measured: a full disk, a clock that is set back, a facet at 65,536 pixels, 48 nodes, a worker lost every minute, half an hour
  at full load, and the cost to an undisturbed pass.
- **A worker that is still starting when the head is lost is not kept.** A full run of the suite showed this once. The test froze the
  leader about a second after the workers' processes appeared. The standby's copy listed them as registered, but not yet as alive, so
  the new head had them killed, and the coordinator replaced them after 8 s. Such a worker holds nothing, so only time is lost.
  The tests of adoption had assumed that a worker whose process exists has been replicated. They now wait until every Redis lists the
  workers as alive, and assert what they did before. An independent review found them as strict, and asked for a test of a head that
  has never heard of its workers, which there now is.
