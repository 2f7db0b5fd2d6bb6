# On separate machines

Virtual machines with AMD EPYC cores, 4 GiB a core and ext4 disks, brought up by the steps in
[operations.md](../docs/operations.md). Their network is a tunnel that uses their own cores, and
their processors differ by up to a factor of two, so the speeds are only a guide.

## The main job

Five machines of 8 cores. Each ran a node (6 gridders, every worker capped at 1000 MiB), a volume
server and a gateway; three also ran etcd and a master. There were no other storage machines. Every
object had two synced copies. A sixth machine ran `benchmarks.main_job standin` (2.04e9 visibilities,
16.3 GB, 8,192 pixels). These were the first runs:

| code | step | seconds | MB/s | error | gridder peak / plan, MiB | facet worker | gridders busy |
|---|---|---|---|---|---|---|---|
| 64d98c0 | ingest, generated on all five | 46 | 354 | | | | |
| | invert | 27.7 | 589 | 7.7e-8, some pixels of every facet | 430 / 920 | 575 / 786 | 52% |
| | predict | 38.5 | 423 | 1.1e-7, rows of some chunks | 619 / 920 | 637 / 786 | 40% |
| | invert | 27.1 | 601 | 4.8e-8, every pixel | 545 / 920 | 587 / 786 | 53% |
| | invert | 24.1 by its own status | 677 | not checked | | | |
| a62ca80 and the fixes below | ingest | 36 | 448 | | | | |
| | invert | 19.0 | 857 | 5.0e-8, some pixels of every facet | 443 / 920 | 561 / 801 | 54% |
| | predict | 28.7 | 568 | 6.4e-8, rows of some chunks | 649 / 920 | 607 / 801 | 35% |

The manifests' counts were exact in every checked run. The gridders wait for half of the time or more.
We did not find out for what; the store, the tunnels and the workers share the same cores.

### After predicted chunks came to be written behind

The same layout on five other machines, with an empty store and a new seed for each row, in this order.
81b8b8f is from before that change. Counts were exact, and errors at most 6.4e-8 by the spot checks above.

| code | seed | ingest, s | invert, s | MB/s | busy | predict, s | MB/s | busy | awaiting the store | between units |
|---|---|---|---|---|---|---|---|---|---|---|
| 9fcb484 | 611 | 39 | 18.1 | 899 | 56% | 44.3 | **368** | 29% | 14% | 48% |
| 81b8b8f | 612 | 42 | 17.3 | 943 | 58% | 33.2 | 491 | 38% | 7% | 49% |
| 9fcb484 | 613 | 31 | 17.0 | 960 | 54% | 33.5 | 487 | 39% | 20% | 34% |
| f23dc62 | 614 | 37 | 16.7 | 979 | 59% | 36.0 | 453 | 37% | 17% | 41% |
| 81b8b8f | 615 | 40 | 17.2 | 946 | 54% | 29.7 | 548 | 43% | 6% | 46% |

Gridders peaked at 704 MiB of the plan's 920, and facet workers at 645 of 841.

The invert is as it was. **The predict gained nothing here, and seems to have lost**: all three of the
later code's runs are slower than both of the earlier's. The first was also the machines' first use of
their memory and disks, which may be why it is the worst. Without it the means differ by 10%, about as
much as the two runs of 81b8b8f do. We did not find the cause. With either code, gridders spend over half
of the time between units or awaiting the store, which writes 33 GB with the same cores.

## Fault campaigns

Four nodes of 2 cores, and three storage machines of 2 cores, each with an etcd member, a master, a
volume server and a gateway. A power cut kills every process and drops the writes that were not
synced. An eighth machine, never faulted, ran the users and the checker:

    python -m tests.faults load --url ... --store ... --seconds S --seed N --pixels 512 --chunks 60

The harness's hooks added 0.25 s to each read of a chunk, so that faults land inside runs.

| | code | faults | outcome |
|---|---|---|---|
| 0 | 5a3c33d | 0 | no violation |
| 1 | 5a3c33d | 9 of 22 | **failed**: the store stayed down after a power cut of all machines |
| 2 | a62ca80 | the same 22 | **failed: acknowledged objects were lost**, and three runs never ended |
| 3 | a62ca80 | 4 | **failed**: all work stalled while a storage machine was gone; stopped after 4 minutes |
| 4 | a62ca80 and fixes 2 and 3 | those 22, then 12 more | no violation |
| 5 | the same | 16 | no violation, but the gateways needed a restart (4, below) |

| | campaign 4 | campaign 5 |
|---|---|---|
| power cuts (of every machine at once) | 12 (2) | 5 (1) |
| machines destroyed | | the leader, a worker, two storage machines |
| partitions (one-way) | 7 (3) | |
| pauses; kills | 5; 2 | 2; 1 |
| clocks stepped, by 3 to 60 minutes | 4 | 2 |
| slow disks; lossy or disordered links | 2; 2 | 1; 1 |
| requests (unanswered or refused) | 36,288 (748) | 37,852 (905) |
| chunks acknowledged; predicted chunks read | 4,200; 6,020 | 3,360; 4,845 |
| runs complete; cancelled by their users; other | 130; 34; 0 | 108; 24; 0 |

In campaign 5 the first storage machine was replaced and repaired under load (47 s), and every machine
lost power a second later. Then a second storage machine was destroyed, and never replaced. Both had
led the masters. Work resumed within a minute, and everything was read back from the other two.
With the times of the power cuts added to history 4, the checker found two inverts that had saved work
before one, and both had resumed from it.

### Campaign 6: the same machines, before the work on speed

At `2c877f6`, seed 301, for ten minutes: **50 faults and no violation**, with no help from an operator.
There were 17 power cuts (one of all the storage machines, and a second later one of all the nodes),
12 pauses, 10 partitions (5 one-way), 9 slow disks, and two of the four nodes destroyed for good.
The history has 41,424 requests (608 unanswered or refused), 4,680 acknowledged chunks and 7,607 reads
of predicted chunks. 161 runs completed and 29 were cancelled by their users; none failed. No clock
was stepped and no storage machine destroyed, and the checker was not told when the faults fell, so
it did not check that runs resumed from their checkpoints rather than from the start.

### Campaign 7: after weighting, cleaning and calibration were added

At `bd6daa2`, seed 401, for ten minutes: **37 faults and no violation**, at the first try and with no help
from an operator. Two of the four nodes had 4 cores, so their API had two processes.

There were 8 power cuts (one of all the storage machines, and a second later one of all the nodes), 11
partitions (5 one-way, and one that kept a node from the storage machines for 40 s), 6 pauses, 5 clocks
stepped by an hour, 3 slow disks, 2 lossy and disordered links, and two nodes destroyed for good.
The history has 29,522 requests (735 unanswered or refused), 2,760 acknowledged chunks and 4,203 reads
of predicted chunks. 85 runs completed and 21 were cancelled by their users; none failed. Checked again
with the time of the cut of all nodes added, it had one invert with saved work then, which resumed from it.

Faults came 2 to 6 s apart for the first seven minutes, and four times no run completed for 45 s or
more. The users made inverts and predicts only, so no cleaning or calibration was tested here. No
storage machine was destroyed.

### Campaigns 8 to 10: after the predict's writes and the catalog's reads were changed

The machines were of the same sizes as in campaign 7. No campaign had a violation, each was run
once, and none needed an operator.

| | campaign 8 | campaign 9 | campaign 10 |
|---|---|---|---|
| code; seed | fdbb062; 508 | 42e2b8b; 609 | bcc325e; 710 |
| seconds of load; faults | 680; 32 | 330; 16 | 240; 12 |
| power cuts (of all the storage machines; of all the nodes) | 9 (2; 1) | 5 (1; 2) | 4 (1; 1) |
| nodes destroyed | one, replaced by an empty machine | one, for good | one, for good |
| partitions (one-way) | 7 (3) | 3 (1) | 2 (1) |
| pauses; kills | 6; 5 | 3; 2 | 2; 2 |
| slow disks; lossy and disordered links | 2; 2 | 1; 1 | 1; 0 |
| requests (unanswered or refused) | 41,879 (640) | 23,408 (503) | 16,784 (96) |
| chunks acknowledged; predicted chunks read | 5,700; 9,073 | 3,420; 5,302 | 2,460; 3,881 |
| runs complete (predicts); cancelled by their users; other | 209 (69); 28; 0 | 127 (41); 18; 0 | 91 (30); 14; 0 |
| longest time in which no run completed | 42 s | 34 s | not measured |

In each, a cut of all the nodes came a second after one of all the storage machines. With the times of the
nodes' cuts added to histories 8 and 9, the checker found no invert that had reported progress before one and
went on after it. We did not add them to history 10. So these campaigns do not show that runs resume from
checkpoints. No clock was stepped, and no storage machine destroyed.

### Campaigns 11 and 12: the secured site, with restarts and a lost machine together

These followed [the new etcd launcher](etcd-restarts.md) and [mutual TLS on every port](security.md). Three storage machines had
2 cores each, and three nodes 4. Beside the usual users, two clients raced to count in the catalog, and two uploaded models of
16 tiles without pause. At the end every acknowledged tile was read back and compared. Each campaign was run once.

| | campaign 11 | campaign 12 |
|---|---|---|
| seed; seconds of load | 2201; 240 | 2202; 120 |
| power cuts | one storage machine; all three, twice; all the nodes | all three storage machines |
| a restart and a loss together | a member was stopped and started, and 1.3 s into its start another machine was destroyed | a member lost power, and another machine was destroyed at the same moment, for good |
| the catalog then committed nothing for | 3.1 s | 9.2 s, which includes 4 s before the restart |
| and after a power cut of all three | 6.0 s, 7.0 s | 6.4 s |
| counting commits acknowledged; lost | 6,317; 0 | 3,129; 0 |
| models acknowledged; refused or wrong | 318; 0 | 89; 0 |
| tiles that could be read but were missing from listings | 0 of 5,088 | 1,392 of 1,424 |
| requests of the usual users (unanswered or refused) | 13,648 (37) | 5,109 (36) |
| runs complete; cancelled by their users | 95; 3 | 25; 1 |
| violations | none | none |

Campaign 11 also had a restart by itself, which delayed no commit by as much as 1.5 s. Its destroyed machine was replaced by an empty
one, which voted 11 s after it began to rejoin, and `repair` then took 78 s. No restarted member ever left the cluster.

Campaign 11's power cuts happened to lose no folder entry, so it did not show that Skyfacet survives that. In campaign 12 we therefore
deleted the models' folder entries from SeaweedFS's metadata as fast as they appeared. No model was refused.
Uploads stalled for 45 and 75 s when a storage machine was destroyed, which is SeaweedFS's known slowness and not the catalog's.

## Self-calibration

Five machines of 8 cores, each with a node of 8 gridders, a volume server and a gateway, and three with etcd and a
master. A sixth ran `benchmarks.selfcal` at 8,192 pixels, with the data and defaults of [its page](selfcal-measured.md).
These are all the runs that ended, but for the one [without kept tiles](resident-tiles.md). Times are in seconds, and
"between" includes waiting for a new leader.

| code | visibilities | faults | whole | passes | streaming | finishing | minor cycles | between | differs by, sigma |
|---|---|---|---|---|---|---|---|---|---|
| cfd3cf2 | 6e7 | | 142 | 18 | 79 | 25 | 28 | 6 | |
| | the same | a kill, 3 power cuts | 242 | 20 | 101 | 32 | 41 | 52 | 0.41 |
| 80fb1a0 | 6e7 | | 197 | 23 | 105 | 37 | 40 | 10 | |
| | 2e9 | | 382 | 20 | 297 | 34 | 36 | 9 | |
| | the same | 2 kills, a partition | 443 | 20 | 319 | 38 | 44 | 37 | 0.23 |
| 2a85679 | 6e7 | | 173 | 19 | 87 | 38 | 33 | 10 | |
| | the same | a kill, 3 power cuts | 255 | 19 | 101 | 34 | 35 | 77 | 0.07 |
| f23dc62 | 6e7, seed 57 | | 124 | 18 | 76 | 19 | 20 | 5 | |
| | the same | a kill, 3 power cuts | 215 | 18 | 98 | 41 | 24 | 48 | 2.9e-7 |

Every fault took a machine's storage servers with its node. In each faulted run one fault hit the leader, and the last
power cut was of all five machines. No run failed or needed help. What we saw besides:

- Losing the leader's machine stopped work for about 22 s: 10 to elect another, and 10 in which that one waited for the
  lost node's facet worker, which the catalog still listed.
- `verify` used to read a run's tiles one after another. It took 40 s for the faulted run at 2a85679, which it found
  sound, and we stopped it on the two before that after 70 s and 3 minutes. At f23dc62 it reads eight at once: the
  faulted run took 6 s, then 11 s from the command line, and the other 12 s. Both were sound.
- The final clean took from 1 to 6 passes on the small data, and raised the dynamic range by 0.1% at most.
- Gridders were busy for only 30 to 55% of most passes, as in the main job above.

## What failed

All four were in how we ran SeaweedFS, and no test on one machine had shown them.

1. **An empty volume stopped its server for good.** A volume that had been made but never written to
   had an empty data file after the cut, and `weed fix` exits on that. So it does on garbage at the end
   of a file, as we found by hand. The launcher now removes empty volumes and passes `-ignoreError`.
   We feared that a torn volume would be appended to, and the new objects lost at the next rebuild. With
   ends that were cut, zeroed or holed, it became read-only each time, and every object survived.
   The fix brought campaign 1's store back with no chunk lost. We restarted its nodes on newer code,
   and one run then failed with "the chunks lie outside the footprints that the plan was made from".
   Its plan came from the older planner, which is the likely cause. Plans now carry an edition
   (7270e7e), and one from another is refused.
2. **A gateway that cannot read its settings starts anyway, and does not sync.** After a cut of all
   machines, two gateways asked an etcd learner for `filer.conf`, logged the refusal, and served. They
   acknowledged unsynced puts for over two minutes, and the next cut took both copies of chunks,
   predicted chunks and a manifest. Waiting for etcd first would only narrow the race. Instead the
   launcher marks a volume server's folder `chattr +S`, so that the kernel syncs every write, whoever
   asked for it. That also covers the files that `repair` copies, of which we had seen some empty after a cut.
3. **One silent etcd member stalled every gateway.** A gateway that is given three members takes them in
   turn, and kept its connection to the destroyed one. Three minutes later no request succeeded. Each
   gateway now has one member, its own machine's if there is one, and Skyfacet moves to another gateway.
   The checker also called two of campaign 3's predicts "complete without" some chunks. We had cut the
   history short while their users were stalled, before they could list the chunks again.
4. **A gateway that is asked for the bucket before it exists keeps refusing it.** We started campaign 5's
   nodes during `prepare`. Two gateways were useless from the start, which showed only when the third was
   destroyed: work stopped for over three minutes, and resumed 50 s after we restarted them with a
   power cut. `prepare` now writes through each gateway, and names one that must be restarted.

## What is still slow or untested

- SeaweedFS's master took 80 s to drop a volume server that had gone silent. Puts to its volumes wait.
- A node whose clock was an hour out had its S3 signatures refused until the clock was put back.
- A torn volume stays read-only, so many power cuts use up a small disk's volumes.
- No campaign lasted the 14 minutes after which SeaweedFS first vacuums, so none cut the power during that.
