# Not waiting for a starved machine

**Problem.** On [64 shared machines](where-the-time-goes.md#what-stood-in-the-way-at-12dd91a1) the PSF took three times as long as before, and the leader four times tried in vain to move the facet of a starved machine.
In the rehearsal, one machine that was twelve times as slow took that pass from 27 s to 87, and its facet never moved. Much of that figure was the rehearsal's own fault, as below.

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
Probes add up their excess over 2.5 times the peers' time. So three find a node that is four times as slow, nine one that is three times as slow, and one hiccup finds none.
A verdict stands for a minute after the last evidence, and twice as long after each relapse.

A move cannot pay below twice when every machine has a facet, since the heir then has two. All else follows from the figure.

- A slow node gets facets only if nothing else has room. It spreads no shared objects, and is the last to get an errand.
- Its gridders get no unit that they would end after the rest of the pass. One that they have begun goes to the head of the queue for a second attempt. In a long pass they go on working.
- A facet leaves a host that is four times as slow at once, with no checkpoint, if the gridders' logs have its units. If they have not, it waits for a checkpoint no longer than gridding them again would take. It then stays only if the store is to blame.
- A round leaves such a host too, and cleans the facet again from its saved boxes.
- A host that is less slow is left only once a pass has lasted 30 s, by a checkpoint as before.

## Rehearsed

    python -m benchmarks.rehearsal.starving psf --slowness 9
    python -m benchmarks.rehearsal.starving read --slowness 0.9
    python -m benchmarks.rehearsal.starving predict --slowness 2.5 --link 1250

These are single estimates for 64 machines with 64 facets, of which one becomes twelve times as slow. Links carry 160 MB/s unless the row says otherwise.
Both versions have true probes and the gridders' logs, which the first rehearsal lacked. With those the old code does move the facet in the end, so it is far better here than the 87 s above.

| added, when starved from | undisturbed, s | before the pass | 10% | 50% | 85% |
|---|---|---|---|---|---|
| PSF, before | 58 | 28% | 35% | 28% | 37% |
| **now** | 59 | 6% | 8% | 5% | 25% |
| PSF on cores twice as quick, before | 30 | 28% | 28% | 89% | 34% |
| **now** | 37 | 6% | 5% | 19% | **39%** |
| the same with no logs, now | 31 | 8% | 10% | 28% | **42%** |
| PSF with links of 10 Gbit/s, now | 42 | 1% | 2% | 2% | 11% |
| read, before | 49 | 30% | 43% | 35% | 45% |
| **now** | 50 | 9% | 8% | 10% | **31%** |
| predict with links of 10 Gbit/s, before | 97 | 3% | 13% | 6% | 9% |
| **now** | 88 | 13% | 17% | 15% | 24% |

Each command times the real operation afresh on a crowded machine, which is why like rows begin from 30 and 37 s. The predict is bound by disks, and its undisturbed time varies from 88 to 111 s by itself.
Starved, it took 99 to 109 s now and 100 to 110 before, so it shows no gain.
Six machines at a third of their speed add 17% to the PSF of 30 s, both before and now: what their facets gain, the six heirs with two each lose.

## On the real system

    python -m benchmarks.starved_host standin --set extended=0 --set dumps=28 --gridder-memory 700MiB --facet-memory 1200MiB

Eight nodes of one gridder shared six crowded cores, so the starved node's share went to the others. Its processes ran for 5 ms in every 60. Each row is one pair of passes, with new data.
Counts were exact. Images were within 5e-11 of the undisturbed ones, or within 3e-8 of a direct sum, and predictions within 1e-7 of the reference.

| seconds, undisturbed and starved | before | now |
|---|---|---|
| invert, from 20%, with 40 dumps and no warming up | 63.6, 70.0: +10% | 51.0, 55.4: +9% |
| invert, from 60% | 29.6, 32.0: +8% | 39.5, 46.8: +18% |
| predict, from 30% | 22.5, 22.0: -2% | 17.7, 18.9: +7% |
| the same with 40 dumps and no warming up | | 44.7, 30.8: -31% |

The aim is met, and the facets moved every time. **But this shows no gain.** On eight nodes the old probes were already 3 s apart, and small facets are quickly saved. The last row shows how much other users' load changed a pass.
A self-calibration of 29 steps on four even nodes of that machine raised no alarm, even with the threshold at twice.
A simulated campaign of 1,000 faults, in which nodes were also made to look slow at random, broke no promise.

## What is left

- **A host that is starved late in a pass, on slow links, misses the aim of 30%.** Its facet exists only there. Either its starved cores make the FFTs, or the heir pulls the whole pass again, which takes 10 to 17 s at 160 MB/s.
- A facet that has already begun to finish stays where it is.
- With one facet for each machine, a slow one's heir has two, which costs 2 to 4 s a pass. Sharing a facet's sub-bands among several heirs would end that, and was not tried.
- A machine that is under 2.5 times as slow keeps its facet. No real machine has been starved since this change, so we do not know how well the probe sees stolen time.
- A link that is slow, but carries over 40 MB/s, is found only by the comparison of hosts' bytes a second, with its faults above.

## What we tried in vain, or rejected

- **Timing each host's additions,** in place of the probe. It says nothing before a pass, in a round, or once the facet has gone. Folds make it lumpy, and shards of different layers cannot be compared.
- **Judging by the length of a host's queue.** A host that is 1.3 times as slow has as long a queue as one that is twelve times, and so has every heir. Facets would pass round for ever.
- **Logging every unit while a facet is away.** We guessed that the stream stalls for lack of logs. But a unit of seconds is logged within its 2% anyway.
- **Leaving the end of a pass alone,** from 90% on. A pass that was starved from 85% then took 60% more. What is left now counts for as much more as the host is slower.
- **Calling a node slow from twice on.** On 24 real machines with no stolen time, one was then called 2.2 times as slow, and went without facets for five steps. Its cores were merely the fullest, while Ceph rebuilt a lost rack, so its probes presumably shared one.
- Our first version moved a late facet twice. While it caught up from the logs the others finished, so their hosts looked empty, and it was "spread" to one. Facets are now spread only while units are left to hand out.
