# Scaling out

The results are on [a page of their own](scaling-before-time-order.md). These are all the runs, in order.

| where | code | run | outcome |
|---|---|---|---|
| 100 nodes on 14 busy, shared cores | 16671b0 | `standin`, 16 dumps, generated | **cancelled** at 48%, after four minutes |
| the same | | 4 dumps, 400 channels, 2,048 pixels | 99 s, error 4.4e-8; 81 units replayed |
| 4 nodes on one machine | 99c6507 | `karoo` at 8,192 pixels; a predict | 22 s, 5.2e-8; 8 s, 4.6e-8 |
| 5 machines, one destroyed | 50ea9d2 | `karoo` at 32,768 pixels; a predict | 103 s, 4.3e-8; 30 s, 5.5e-8 |
| 67 machines, one destroyed | 50ea9d2 | `karoo` at 65,536 pixels; a predict | 454 s, 5.1e-8; 35 s, 4.7e-8 |
| 4 to 64 machines | 8153526 | `standin` from S3, three times at each of five sizes | all right, 1.2e-7 at worst |
| 503 machines | 8153526 | `karoo` at 16,384 pixels | 104 s, 5.2e-8 |

Then, with faster gridding, and the changes in [reading-from-s3.md](reading-from-s3.md) and
[coordinator-load.md](coordinator-load.md), which list their own rehearsals:

| where | code | run | outcome |
|---|---|---|---|
| 507 machines | 1a3f739 | `karoo` at 16,384 pixels, twice | 158 and 125 s; only some facets checked |
| 503 machines | 2a1a74a | the same | **stalled**, and cancelled |
| 4 to 64 machines of 4 cores | 3b537fb | `standin` from S3 at 4,096 pixels, three times at each size | all right, 1.3e-7 at worst |
| 123 machines of 4 cores, one destroyed | 3b537fb | `karoo` at 65,536 pixels | **unfinished** after 350 s, at 41%: two facets began again, for want of checkpoints ([why](slow-checkpoints.md)) |
| 17 machines, one gateway | 55479c5, then with the changes of ab54d24 | `karoo` at 32,768 pixels, twice, to starve the store | abandoned as planned, and not checked |
| 49 machines of 8 cores, one destroyed | ab54d24 | `karoo` at 65,536 pixels; a predict | 540 s, 4.9e-8; 42 s, 4.4e-8 |

Our own time limit killed half of the 64 machines' servers during their ingest. They were restarted,
and the ingest resumed. We had meant to read from 123 machines as well, for 20 GB/s, and ran out of time.
These runs took 507 core-hours, of which 67 were charged for two starts that found no machines, and the
last two rows 134 more. The last run's destroyed machine had no volume server. Its predict moved one facet.

The rest of this page is about the first table. The three repeats of a size share one seed. The destroyed machines ran no volume server. The large
predict shared its cores with the invert's check. It all took 307 core-hours.

## 100 nodes on one machine

The cluster got about 7 cores, at a load of 340, and a third of that went on the idle nodes: a
supervisor and a raylet take 1% of a core each. Gridders missed the 8 s allowed for a ping and were
replaced, 146 times in all. Units that lost two gridders were put on trial, which holds up a whole
run. No answer was wrong. We changed no time-out for this, and on real machines it did not recur:
no worker was retired on 500 of them, nor on 67, apart from the destroyed machine's.

## The coordinator's load

On 100 nodes it took 0.13 of a core for little more than 200 pings a second. And it kept one call
open to each facet worker, which returned at the first delivery. With 64 of them, that batches only
once the coordinator is saturated.

| pings a second | pause between calls to each of 64 facet workers | run | cores, mean |
|---|---|---|---|
| 100 | 0.5 s | 528 gridders, 60 units a second | 0.66 |
| 50 (chosen) | 1 s | 500 gridders, 60 units a second, in bursts | 0.40 |

A profile of the first put most of the time in making Ray calls and unpickling their replies, and
little in decisions. There is no pause with 16 facet workers or fewer. The price is that a gridder
which hangs among 1,000 workers is found after up to 28 s, though a dead node is still found in
seconds; and a pass on 64 nodes ends about 2 s later, a tenth of the weak-scaling runs.

Not tried: sending a unit's release with the next unit, and offers as arrays instead of objects.

## What was still wrong

- A facet worker passed the plan's figure by 133 MiB at 65,536 pixels, and by up to 58 MiB on 64
  nodes. The plan counts nothing for each peer, of which it had 450 to 530, nor for the parts of an
  upload. We did not find out which it was.
- From S3 the gridders are busy for 30 to 52% of a short pass. With generated input and a long pass it
  is 94%. We did not separate the store's share from that of the exchange and the ends of the pass.
- On 500 nodes the whole stream stood nearly still for a minute, while the network reported broken
  links. Every unit must reach every facet, so outboxes fill until a facet behind such a link is moved.
  We did not confirm that the nine facets which moved were those.
- Losing a facet costs the whole cluster all the gridding since that facet's checkpoint.

## Wrong guesses

- That 640 cores would barely reach 2.5e9 visibilities/s. 536 gave three and a half times that.
  Narrower chunks ([karoo-chunks.md](karoo-chunks.md)) and more dumps made most of the difference.
- That the capacity model needed terms for fixed costs and for folding. The fit set both to zero.

## The load of 500 machines

Among 500, the coordinator took 0.35 of a core, Ray's head up to 1.3, and each member of etcd 1.2. Freezing the leader added 47 s.

**Give a large site a few larger machines for its facets.** A facet's host pulls from every gridder. A node whose `--facet-memory` is at least
four times the median takes facets in proportion to it. A leader needs up to seven open files for each worker of the cluster, and a facet worker one for each gridder.
The site's units allow a million. A node raises its limit to the hard one. If the leader's is still too low, it leaves some cores without a gridder, and its coordinator's log says so.

## The capacity model's factors

`skyfacet plan` estimates an invert on the cluster at hand, leaving out planning, other runs and faults:

    seconds = 2.31 x the plan's core-seconds / gridders
            + 1.28 ns x bytes read / nodes + 3.76 ns x bytes fetched from the store / nodes

Of 51 runs that were not in the fit, 28 were within 20%. The estimate was up to twice too long on small clusters, and at most 41% too short.
`python -m benchmarks.capacity` refits the factors to your own machines.
