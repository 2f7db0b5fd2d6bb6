# Planning, and checking, on workers

**The problem.** Submitting the true run was one HTTP request of 3 to 10 minutes, about half of it for spare plans that few runs use
([accepting the true run](accepting-the-true-run.md)). A lost connection threw all of that away. A predict ended with the leader asking for 9e6 objects,
16 at a time, which the rehearsal put at most of its 2.1 hours. The leader also read every old checkpoint back, at 20 MB/s.

All figures are single runs on a crowded machine, with the rehearsal's table of 7.3e7 chunks, for 500 nodes of 8 cores and 64 GiB unless others are named.
They are CPU time. That table is in memory, so reading its 7 GB from a real store would come on top of a worker's time, and 64 pages on top of the API's.

## One means for all three

Each is work that belongs to no pass, changes nothing that a record names, and can be repeated anywhere. We call that an errand, and give it to a facet worker.

| option | verdict |
|---|---|
| a step of the run, whose units have receipts | Users would see steps that are not theirs, and a step needs a plan. Checking receipts would make more receipts. Not built. |
| a child process of the leader, as runs of earlier versions had | 200 queued runs would share one node's memory. Removed. |
| a gridder | Its cap of 4.3 GiB is about what planning takes. Not built. |
| **a facet worker, with a child process for planning** | Chosen. Nothing is durable but the run's record, which says what it lacks. |

A lost leader begins its plans again. Adopting them would save at most their few minutes, and was not built.
The child's memory is not counted against any worker's cap, just as it was not in the API.

## Accepting a run in seconds

Five seconds do not read 7 GB, so no bound that needs the whole table will do. Statistics kept at ingest would give a proof, but stored observations lack them,
and a bound in closed form would be a second planner, which must follow every change to the first. So the same builder and planner are given
4,096 chunks, drawn from 64 pages. **That is a sample, and not a proof.**

| run | accepted, s | planned by a worker, s | one request before, s |
|---|---|---|---|
| invert | 1.1 | 87 | 100 to 175 |
| predict | 1.1 | 88 | |
| self-calibration | 1.0 to 1.6 | 268 | 200 to 583 |

The earlier figures are from other days, and the planner has changed since, so they do not measure what leaving out the spare plans gains.
The smallest run does: its planning took 43, 47 and 58 ms, against 85, 88 and 93, timed alternately.

Refusals took 0.1 to 0.5 s for too many chunks to cut, and 4.5 to 5.9 s for too little memory, since those search for what would be enough.

What a sample cannot show, and what is done about it:

- **How many parts there will be.** A million parts are 56 of the sample's. So it decides only if its count is off the limit by a factor of two, and otherwise the request plans the whole.
  That is so for an invert on nodes of 36 or 38 GiB, and for a self-calibration on 52 to 58.
- **Refolding.** All the sample's units are in flight at once, so it would always seem to refold. An accepted run that refolds goes ahead, with the advice as a warning.
- **The kernel that a model needs**, since that means reading the model. If the finer one does not fit, the run waits and says why.
- **Its effort.** The sample's chunks lie far apart, and scaling their cost up gave 22 to 110 times too much. We had meant to charge receipts by that, which came to
  1.4 million for a true 47,301. Receipts are now charged once the plan is made.

**We held the sample against the whole at its edges, and it is not safe there.**

| run | the sample | the whole |
|---|---|---|
| invert on 8 nodes, with the 17,693 MiB for each facet worker that the sample's refusal advised | | fits |
| self-calibration on nodes of 60 GiB, the smallest of those tried that the sample accepts | fits gridders of 4,021 MiB | is refused, and asks for 4,542; on 64 GiB it fits 4,430 |
| invert on nodes of 40 GiB, likewise | fits 1,973 MiB | did not fit; we stopped its search for what would after 13 minutes |

Such a run is accepted, and waits with that advice once a worker has found it, which takes over 13 minutes. In both cases some hundred thousand chunks must be cut.
We guess that the widest part or group, of which the sample has none, sets a gridder's need. A margin on the sample's memory would have put the true run itself in doubt.
The cure that we would try is to keep each page's widest footprints at ingest, or to cut a vast table finer when it does not fit, as a small one is.

Those figures are from before units had one sub-band each. Since then the self-calibration on 64 GiB, now with spectra, is accepted in 1.0 s and planned in 230.
The edges have moved, and were not tried again: on 48 GiB the sample fits, and we stopped the whole plan after five minutes, with no answer.

## Spare plans

A run stores an order, which has the pass's data and duties. Whether the plan fits decides whether a coarse image is kept, so the step cannot end first.
Planning before the commit would lose the pass with the leader. Ending the step first would show a product that is later withdrawn. So the result is *held* in the record.

We guessed that no run needs a spare plan at its start. A branch of a run that needed one does, for its first PSF, and answered 500. It now gets them with its other plans.

## The last check, and old checkpoints

Workers only vouch. Whatever they doubt, or fail to check, goes through the leader's own check and the second opinions, as before. On a store that is a folder the leader
still checks everything, since a worker may have a copy of the folder mounted. So it does for 16 units or fewer.

The rehearsal's predict, without small runs, is now estimated at 0.43 hours against a roofline of 0.34, where it was 2.1. That includes other changes to the coordinator.
It allows each worker 16 requests of 10 ms at once, and sets no limit on how many Ceph can answer.

The first version gave every worker the method for errands, and only facet workers its pool of threads. The simulation allowed that, and Ray then started no gridder. A test now compares the two.

## Reading less

| fault | before | after | how |
|---|---|---|---|
| a new leader's memory, with true inverts queued | 2,695 MB for 5 | 82 MB for 200 | It reads each plan's first 16 KB, which the zip format gives a checksum. Figures in the run's record would not have served stored runs. |
| chunks' locations in a pass, counted from the plan | 1,229 GB | 168 GB | A unit reads from its first row to its last in each block, and not all 512. |
| checking a quota | every step of every run | only the runs' records | Earlier steps count like the latest. |
| the files of Ray's head | 65,536 | 1,048,576 | The site's unit allows them. This was not tried at that size. |

The locations themselves are 7.9 GB. But they take 2.2e7 reads either way, of 7.6 KB each on average, and leaving out the gaps would take more.

## When the sample fits and the whole does not

A self-calibration of `karoo` (size=16384, channels=4000, dumps=24; 430,728 chunks; 32 nodes of 8 cores) was refused with gridders of 1,116 MiB, and advised 1,203.
With 1,252 MiB its sample was accepted, and the whole was refused after 175 s. The whole has broader chunks than the sample, and merges its chunks into groups, which the sample never does.

| the whole, for gridders of 1,252 MiB | the least cap that its first plans needed, in MiB |
|---|---|
| as usual | 1,472 |
| groups limited to 0.4 of their room | 1,501, of the first two layouts |
| no groups | 1,270 |
| no groups, and chunks cut for 0.4 of the room | 1,251, in 32 s. Chosen, as a second try |
| no groups, and chunks cut as for the smallest gridder | stopped after a minute, with no plan yet |

These are single runs. The second try is a reserve and not a proof. It is made only for up to 2,097,152 chunks, since each is then held singly, so 400 TB does not have it.
A safe bound there needs the broadest chunks to be noted at the seal, and groups that are no larger than those. Neither is built.

With both tries, the run at 1,252 MiB was planned in 142 s. At the advised 1,203 the second try still needed 1,211. So a sample's refusal now advises 25% more than its plan needs, and not 5%.
That gave 1,432 MiB, with which the whole was planned in 54 s. The margin was chosen on this one case.

## A bound for what the sample misses

That second try has gone. Any chunk can be cut, but only down to its neighbourhoods, whose limits depend on the image alone. So admission also plans for 236 made-up chunks:
the broadest, longest and deepest neighbourhoods at 26 places in w, and two samples in the grid's corners. If the sample fits and they do not, the request plans the whole.
The limits on that plan's units are an *envelope*. A table that does not fit is cut and grouped again to lie within the largest envelope that does, and may then always take its layout.

| self-calibration of `karoo` | accepted by a sample, from gridders of | the whole at that size |
|---|---|---|
| 16,384 pixels and 430,000 chunks, with a new seed | 1,600 MiB, and not 1,550 | did not fit at first, and was planned in 47 s, with 18,301 parts |
| the true run | 3,816 MiB, on nodes of 58 GiB, and not 3,611 | was planned within the envelope in 375 s and 4 GB. We skipped its first try, which at 3,611 takes 230 s to fail |

The true run on 64 GiB is accepted in 1.3 s, where it took 1.1. These are single runs. A plan within an envelope has more units: 342,000, against 121,000 on 64 GiB.

- **Our first envelopes were those of ever narrower real groups.** They failed at 1,203 MiB, probably since the neighbourhoods left out cannot be cut. Each try took a minute.
- **Groups were halved until their samples fitted the envelope.** That tripled the true table, to over 9 GB, although a gridder holds only one chunk's. The plan is now told the bound on a chunk.
- **The whole's w-planes began at another slab than the envelope's**, which made a group 1.8 times too large. Only the true table showed it. They now stay in place, and the made-up chunks lie at many depths, which raised the edge from 56 GiB to 58.

This is an argument with tests, and no formal proof: nine shapes stand for all neighbourhoods, and a chunk's channels are taken from the sample. Planning still has an hour and 16 GiB.
A cube's planes are still judged by the sample's rows. With gridders below the bound, some runs that the old second try planned may now get a flat spectrum or be refused.

## The rules in detail

The sample is accepted only if the workers could also hold the worst that it may have missed. That is the largest possible [neighbourhood](../docs/glossary.md), the whole uv grid, and the finest kernel if the run has a model.
If the whole does not fit as it is, its largest chunks are cut down to that size, which takes some minutes more.
If it needs over a million parts, or would spend most of its time on the same w-planes, the run goes ahead and warns of that.
A request is planned in full, while you wait, if it regroups or if its sample fits and that worst case does not.

A run records the nodes' workers when it is accepted. If it is planned later, because it is vast, follows an ingest or begins again after an upgrade, it is planned for those same workers.
So a node that is away just then changes nothing that the run computes, and the run waits for it if need be. A run that fits neither those workers nor the present ones fails, and says what would be enough.
For five minutes after a node has been stopped, a new run that would be refused or get a flat model for want of memory is told to try again.
A clean that the first have no room to give a spectrum gets one if the present ones have.

A plan with [a finer kernel](../docs/imaging.md#results-that-all-but-cancel) is made only once a result has missed its accuracy. A worker makes that too.
