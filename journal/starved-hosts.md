# Not waiting for a starved machine

**Problem.** On [64 shared machines](where-the-time-goes.md#what-stands-in-the-way) the PSF took three times as long as before, and the leader four times tried in vain to move the facet of a starved machine.
In the rehearsal, one machine that was twelve times as slow took that pass from 27 s to 87, and its facet never moved.

## Why the facet stayed

| cause | how we knew |
|---|---|
| Probes were paced by the number of all workers, and not of nodes. They came every 35 s on 64 machines, and every 270 s on 500 | the code. The rehearsal hid it, since its probes always took 20 ms |
| A probe had to take four times the peers' slowest, three times running, and one lucky probe cleared the host | the code |
| Only the pass remembered a slow host, so the next step gave it a facet again | the code |
| A move began with a checkpoint, which needs the same FFTs as finishing, on the same starved cores. That took 34 s in the rehearsal. When it was late the move was called off, as if the store were full | the rehearsal, once its probes were true |
| The rule that compares hosts' bytes a second looks only every 23 s at this size. And once the outboxes are full, every host takes units at the slow one's pace, and among hundreds of gridders each always has one waiting | it made no move in the rehearsal |
| The costliest units go first, and the starved machine's were repeated only at the end | a pass starved from its fifth second took 73 s, and one starved from its twentieth 67 |

## The mechanism

`scheduler/speeds.py` keeps one verdict on each node, for all runs and steps: how many times as long as its peers it takes.
The evidence is the timed calculation, now every 3 s on up to 150 nodes and every 10 s on 500, and a pass's own finding that a host holds it back.
Probes add up their excess over twice the peers' time. So three find a node that is four times as slow, six one that is three times as slow, and one hiccup finds none.
A verdict stands for a minute after the last evidence, and twice as long after each relapse.

Twice is where a move begins to pay when every machine has a facet, since the heir then has two. All else follows from the figure.

- A slow node gets facets only if nothing else has room. It spreads no shared objects, and is the last to get an errand.
- Its gridders get no unit that they would end after the rest of the pass. One that they have begun goes to the head of the queue for a second attempt. In a long pass they go on working.
- A facet leaves a host that is four times as slow at once, with no checkpoint, if the gridders' logs have its units. If they have not, it waits for a checkpoint no longer than gridding them again would take. It then stays only if the store is to blame.
- A host that is less slow is left only once a pass has lasted 30 s, by a checkpoint as before.

## What we tried in vain, or rejected

- **Timing each host's additions,** in place of the probe. It says nothing before a pass, in a round, or once the facet has gone. Folds make it lumpy, and shards of different layers cannot be compared.
- **Judging by the length of a host's queue.** A host that is 1.3 times as slow has as long a queue as one that is twelve times, and so has every heir. Facets would pass round for ever.
- **Logging every unit while a facet is away.** We guessed that the stream stalls for lack of logs. But a unit of seconds is logged within its 2% anyway.
- **Leaving the end of a pass alone,** from 90% on. A pass that was starved from 85% then took 60% more. What is left now counts for as much more as the host is slower.
- Our first version moved a late facet twice. While it caught up from the logs the others finished, so their hosts looked empty, and it was "spread" to one. Facets are now spread only while units are left to hand out.
