# The large runs before input came in time order

These were the figures of the guide to scaling, until [new runs](large-runs.md) replaced them. Their records are in
`docs/figures/scaling.jsonl` at 5fcdcc3.

All of this ran on virtual machines with AMD EPYC cores and 4 GiB a core, with etcd and SeaweedFS
(two copies) on some of the same machines. Their network is a tunnel that uses their own cores, and
their processors differ by up to a factor of two, so the speeds are a guide. Every complete run's
counts were exact. Unless we say otherwise, the code was 3b537fb, and pixels on the corners, seams and
inside of every facet were checked by direct sum. [Scaling out](scaling.md) has
every run, and what went wrong.

**These runs are older than [the present layout of chunks](../docs/planning.md).** Their chunks were sorted over
the whole observation, which no real ingest can do. Their `karoo` had a w depth of 32, in one plane, and
no weights or flags. So they show that the service works at this scale, but not its rate on true input.

## A 65,536-pixel image

**The input was generated as it streamed**, so this does not test a store's bandwidth. The machines
had 8 cores and 32 GiB; one led, and the others worked. The 64 facets need 137 GB while they are
resident. Checkpoints were due every 100 s, and part of the way through a machine that held a facet
was destroyed. Each of these was run once.

| `karoo` | ab54d24 | 50ea9d2 |
|---|---|---|
| dumps; visibilities | 48; 1.54e12 (12.3 TB) | 96; 3.07e12 (24.6 TB) |
| working machines; gridders | 48; 384 | 66; 528 |
| best three minutes before any replay | **4.6e9 visibilities/s** (37 GB/s) | **8.8e9** (70 GB/s) |
| submit to complete, with planning and the loss | 540 s: **2.8e9 visibilities/s** (23 GB/s) | 454 s: **6.8e9** (54 GB/s) |
| error at 648 pixels; at the 256 faint random ones alone | 4.5e-8; 4.9e-8 | 2.3e-8; 5.1e-8 |
| the machine was destroyed after | 237 s | about 275 s |
| units gridded again | 3,629 of 12,816, about 115 s | 4,156 of 22,233, about 65 s |
| gridders busy; exchanged | 93%; 403 GB | 94%; 558 GB |
| then a predict of 1.6e8 visibilities, from points in every facet | 42 s, error 4.4e-8 | 35 s, error 4.7e-8 |

The two do not compare the code: more dumps fill the same subgrids, which makes each visibility cheaper.
In the first, gridders peaked at 1,786 MiB of the plan's 2,484, and facet workers, with up to two facets,
at 4,102 of 4,535. The lost facet resumed from a checkpoint with 25% of the work, when 56% was done.

**Give the store room for the checkpoints.** A round of them is 16 bytes a pixel, or 69 GB here, and
half of that is read back. With a gateway on every machine, the first run's 251 checkpoints took 20 s
each. A run at 3b537fb sent them all through two gateways, at 240 MB/s. It saved next to nothing in
250 s, lost two facets from the start, and **did not finish** in the time that we had
([the journal](slow-checkpoints.md)). `saving_seconds` over `checkpoints`, in a run's
statistics, should be well under a third of the interval.

## The main job on five machines

Each machine had 8 cores, 6 gridders and a share of the store, and every worker was capped at 1000 MiB.
The data are all of `standin`: 16.3 GB, for 8,192 pixels. The runs are from 9fcb484, twice, and f23dc62.

| | MB/s in three runs | gridders busy | worst error, by spot checks | 81b8b8f on the same machines |
|---|---|---|---|---|
| invert | 899, **960**, 979 | 54 to 59% | 4.5e-8 | 943, 946 |
| predict | 368, 487, **453** | 29 to 39% | 6.3e-8 | 491, 548 |

The medians are in bold. The predict mostly waits, while the store writes two synced copies with the same
cores. **It was slower than at 81b8b8f**, before its chunks were written behind, and we have not found why
([the journal](separate-machines.md#the-main-job)).

## Weak scaling, from S3

Each node has 4 cores, 3 gridders, a volume server, its own S3 gateway, and 20 dumps of `standin`
(5.1 GB). The image has 4,096 pixels, at which the planned work of a gridder is nearly the same at
every size. The three runs of a size share a seed. Most chunks came from the volume servers' memory.

| nodes | GB | facets | planned s a gridder | submit to complete, s | MB/s a node | against 4 nodes | gridders busy | awaiting the store |
|---|---|---|---|---|---|---|---|---|
| 4 | 20 | 16 | 11.3 | 33.1, 33.4, 33.2 | 154 | 100% | 74% | 22% |
| 8 | 41 | 16 | 9.9 | 31.1, 29.3, 29.9 | 171 | 111% | 76% | 20% |
| 16 | 82 | 16 | 10.0 | 27.8, 26.5, 26.4 | 192 | 125% | 68% | 24% |
| 32 | 163 | 36 | 9.7 | 29.3, 26.9, 27.7 | 184 | 120% | 69% | 21% |
| 64 | 326 | 64 | 9.2 | 51.4, 32.6, 30.9 | 156 | 102% | 55% | 29% |

By medians, 64 nodes are **102%** as efficient as 4, and **81%** as efficient as the best size, 16.
Four nodes are still a slow base, with 13% more planned work than 16. The 64's first run, at 51 s, came
seconds after half of their servers had been restarted, and waited for the store and for a facet to
move. Errors were 1.3e-7 or less. Each node exchanged 138 to 142 MB, or 229 MB on 4 nodes.

The limit is the machines: their tunnels carry 200 to 400 MB/s of chunks with no gridding at all, and
with the store take half of the cores ([the journal](reading-from-s3.md)). The most that we
read is 10.6 GB/s, on 64 nodes, so **20 GB/s of stored input is not shown**. Ingest scales less well:
64 nodes took well over a minute longer than 4 to 32 did, for the same data a node.

## 500 nodes

507 machines of one core inverted 1.5e12 generated visibilities to 16,384 pixels, in 158 s and again
in 125 s, at 1a3f739. Only 22 and 11 of the 64 facets were checked (4.7e-8 at worst). An earlier run,
of 1.0e12 at 8153526, took 104 s and was checked on every facet (5.2e-8). A run on 503 machines with a
lighter coordinator (2a1a74a) **stalled and was cancelled**. The network lost links to several
machines. Each time the gridding took a minute, and the rest went on moving facets.

| | cores while streaming | over the run | MiB | TCP connections |
|---|---|---|---|---|
| coordinator at 1a3f739, 140 units a second | 0.87 to 1.07 | 0.53 | 355 | 1,020 |
| coordinator at 2a1a74a, 70 units a second | **0.56 to 0.63** | 0.46, with the stall | 347 | 1,012 |
| the same, idle | 0.11 | | 302 | 1,010 |
| Ray head, in that run | 0.41 to 1.35 | | 359 | 3,023 |

So the aim of half a core is **missed** at full speed. The cost follows the units a second, at about
8 ms each ([the journal](coordinator-load.md)). A facet worker with 507 peers peaked at
415 MiB, where the plan said 600. A leader needs six open files for each one-core node, and a facet
worker one for each gridder.

## The capacity model

`skyfacet plan` estimates an invert on the cluster at hand, leaving out planning, other runs and faults:

The second term is these machines' network, 375 MB/s a node, and is left out for a store in a folder.
The 64-node runs are kept out of the fit. The `karoo` runs on 5 and 66 nodes are from 50ea9d2, with
the core-seconds of the planner of that time. Replays are left out of the times, and the 500-node runs, which were mostly stalls, are not used.

| run | measured, s | estimated | from a fit to the other rows |
|---|---|---|---|
| `karoo`, 32,768 pixels, 5 nodes | 94 | +11% | +20% |
| `karoo`, 65,536 pixels, 66 nodes | 378 | +4% | +6% |
| `karoo`, 65,536 pixels, 48 nodes | 420 | **-19%** | -25% |
| `standin`, 4, 8, 16 and 32 nodes | 33, 30, 26, 27 | -7% to +8% | -9% to +11% |
| `standin`, 64 nodes, **not fitted** | 32 | -13% | -13% |
