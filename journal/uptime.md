# Losing a machine, the leader or a rack in the true run

**The problem.** With [shards](shards.md), nearly every one of 500 nodes holds a piece of the pass, and one of them fails every hour. Reading the code showed five costs.
The pass gave out no unit while any shard was away. Every unit that was reading a lost term was thrown away, which is half of those under way. A silent node was found only by Ray's head, after about 9 s.
A lost main shard needed every unit of up to 300 s again. And a round of minor cycles began again from nothing.

The least that a loss can cost is the node's own units, a five-hundredth of a minute, and the units that its shards have not saved.

## What we chose

| problem | chosen | rejected |
|---|---|---|
| a lost term | A unit is told of two copies, and its gridder turns to the other in the middle of the unit. | Sending only new units to the other copy would still lose those under way. Naming all five copies would add 50 kB to every call. |
| a copy with no room | It is left out for the rest of the pass. | Waiting for room could stop, after a lost rack, a run that fits. |
| a silent node | Each facet worker pings a neighbour in another rack, within one long call from the coordinator. A report only makes the coordinator ping that node. | Pinging 500 nodes twice a second would take over a third of the coordinator. Believing the neighbour would let one bad link retire a node. |
| unsaved units | A shard is saved once its replay would take 7,500 s divided by the hosts, but spends at most a thirtieth of its time on that. | Young's formula, which gives a sub-band about 400 s. That is best on average, and misses the aim for one loss. |
| minor cycles | Finished boxes go to the store, under keys that hold their checksum and that of their inputs. Only a repeat lists them. | Naming them in the record needs a commit for each box. Shorter rounds would change the result. |
| a rack | Workers that were already silent at the previous death count with it. | Three deaths over 2 s apart quarantine a run, and a rack's nodes need not be given up together. |

Saving is not free. By the rehearsal's costs, a sub-band's checkpoint takes about 33 core-seconds, so 384 of them take 1% of the cores at 300 s and 2% at 150 s.
A main shard's is small, and so it is saved every 15 s.

## Estimates

These are the seconds that a loss adds, beyond its share of the capacity, in single rehearsals of 500 nodes of 8 cores with the same costs of units.
Each is the difference between two passes' ends, which their last units move by 10 to 20 s. So the leader's 1 s is luck: nothing that bears on it changed between those two rows.

| stage | code | a machine | one with a main shard | the leader | a rack of 40 |
|---|---|---|---|---|---|
| | the aim | 30 | 30 | 20 | 300 |
| full residual and solve | before | 33 | 132 | 40 | 120 |
| | with replays of up to 30 s | 30 | 36 | 21 | 139 |
| | with 15 s, as now | 14 | 13 | 1 | 80 |
| thinned residual and solve | 30 s | 11 | 13 | 13 | 36 |
| | 15 s | 14 | 4 | 12 | 7 |
| minor cycle | now | 13 | 13 | 8 | 15 |

A machine every hour thus adds about 0.4%, besides the 1% for more checkpoints. Faults struck about 200 s into the full pass, which flatters the earlier code.
We did not rehearse each other change by itself, or any fault on 1,000 nodes. Ceph's own pause and rebuilding are not modelled, and the 17 s of a new leader were measured with 976 workers, not 4,500.

**The price** is paid by the coordinator too. With the old and the new code side by side on one core, it was 58 and 61% busy in a density, 85 and 87% in a thinned PSF, and 67 and 70% in a full residual.
Those steps took 2 to 3% longer. Whole rehearsals, made at different times, gave 2.80 hours and 54% before, and 2.83 and 2.79 hours with 60 and 53% after.
On 1,000 nodes of 16 cores, where the coordinator is the limit, a thinned PSF went from 180 to 228 s and a thinned invert from 124 to 153 s. Those were not side by side, so we do not know how much of that is real.

**What limits a thinned solve** is the exchange, which a dispatcher on each node would not remove. On 1,000 nodes its gridders pull 26 TB of the model and send 9 TB back.
At the rehearsal's 2.1 s a GB in each node's one facet worker, that alone is 75 s if evenly shared, where the cores need 37. The step took 248 s.

## What went wrong

- We expected the pause to be the main cost. It was the main shard's replay: an ordinary machine cost about as much without the pause as with it, until checkpoints were closer.
- Small runs chose their hosts by rack, while shards were still dealt by name. They then met the model's hosts, and their slowest 1% went from 6 to 12 s.
- Both planted bugs outlived over 2,000 random faults. A simulated unit reads its model in an instant, so `--shards --vast` now drops 2% of those reads.
  Our first bug also changed nothing, as it reversed a batch of one. The second is caught after about 500 faults.
- The simulation judges a clean by its own model, so it cannot see wrong boxes. A scripted test compares the model with that of a calm run, and catches that bug.

Then 4,000 faults with `--shards --vast`, and 4,000 with `--upgrades` too, broke no promise. On five real nodes, a clean with 12 sub-bands and two copies had its workers killed, some within a read
or after a box, and nodes frozen. Two reads went to the other copy, two boxes were reused, and every plane of the residual was within 1e-6.

## Upgrading a few nodes at a time

Workers exchange pickles, and nothing kept two versions apart. A version's number does not change with each commit, so a **build** is a digest of the Python sources, Ray's version and Python's.

| option | verdict |
|---|---|
| messages that every version can read | Each change to an operation would need a migration, and two kernels could add to one facet unseen. |
| a coordinator for each build | It keeps all the cores at work, but needs two leaders that share one queue. |
| only the leader's build works, and the build with most cores leads | Chosen. It reuses the draining of a leader. In the middle of an upgrade, half of the cores are idle. |

Two builds never share a session of Ray, so its version should be free to change too, but we have not tried that. Nodes that differ only in native code count as one build.
Files that are changed under a running node are not noticed. The test on three real nodes renames a class in every message.

## An hour on a real site

    python -m tests.faults.uptime CHECKOUT_OF_8e7e7c1b --seed 6602

Nine storage machines with five voters, and four nodes of one core, ran in four racks of network namespaces. They began with 8e7e7c1b, and were upgraded to 4277ca2d after half an hour.
The host was shared with other tests, at a load of 20 to 95 on 32 cores. This was the only run of that length; a trial of six faults, with seed 6601, passed before it.

No operator was needed, and no promise was broken. The site acknowledged 9,560 chunks, and completed 736 inverts and 44 following runs, with a worst error of 8.9e-8.
Two bare writers found all their 17,835 commits and 15,740 objects.

An upload's wait runs from one acknowledgement to the next, and includes the sender's rest of 1 s. A small run's includes its download.

| seconds | 3,018 uploads | 507 small runs of 40 users |
|---|---|---|
| median | 1.1 | 1.5 |
| slowest 1%, with the power cut | 3.1 | 67 |
| worst in four losses of a node | 2.6 | 3.7 |
| worst in four losses of the leader | 11.9 | 5.1 |
| worst in four losses of a storage machine | 6.2 | 10.1 |
| worst while a rack was destroyed and rebuilt | 5.5 | 8.9 |
| worst during the upgrade, which took 172 s | 7.8 | 26 |
| worst in a power cut that left a voter away | 91 | 104 |

So ingest met its aim of 15 s outside the power cut. But the load was light: small runs came every 7 s, so few met the moment of a failure, and the rack held little to rebuild.
The two commits differ in the messages of solves and surveys, and not in those of the inverts that ran. Only the renamed class above tests that.
