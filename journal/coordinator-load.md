# The coordinator's load on 500 nodes

The aim is half a core. It was missed at first, with 0.56 to 0.63, and [later](#later-4000-gridders-in-the-simulation) 0.6 to 1.0. [The last section](#counting-calls) tells how it was met.

## Where the time goes

We expected the decisions, since each unit is offered to 64 facets. Driven with no Ray, on one quiet
core, they and their pickling took 0.047 of a core at 60 units a second. On the virtual machines a
call to a worker or to etcd costs 1 to 2 ms, and an idle coordinator of 62 nodes took 0.17.

On 507 nodes a profile showed something else again. Of its samples, 27% were in unpickling replies,
16% on two lines that make offers, and 7% in pickling them: far more than with no Ray. We took that
for the cycle collector, walking offers that live for a second or two. We did not confirm it.

## What we changed

| commit | change |
|---|---|
| 0f1b61d | a release goes with the gridder's next unit; a gridder that answers calls is not pinged |
| 1a3f739 | 64 facet workers are called every 2 s, not every 1 s, and a call waits for its own offers, so they are reported no later; the queue is polled less often |
| 2a1a74a | replies name offers by ticket; the collector runs less often; among more than 200 gridders, units are not halved below a length that grows with their number; 16 pulls at a time, not 6 |

All these runs are of generated `karoo`, on nodes of one core, with 64 facets:

| code | nodes | units a second | cores, while streaming | over the run | outcome |
|---|---|---|---|---|---|
| 0f1b61d | 62 | about 16 | 0.37 to 0.46 | 0.40, 0.38 | 16 and 15 s |
| 1a3f739 | 67 | about 16 | 0.30 to 0.35 | 0.33 | 28 s |
| 1a3f739 | 507 | about 140 | 0.87 to 1.07 | 0.53, 0.61 | 158 and 125 s |
| 2a1a74a | 503 | about 70 | 0.56 to 0.63 | 0.46 | **stalled, and cancelled** after three minutes |

The last changes were made together, so we cannot say what each gave. Halving the units probably gave
most: at 8 ms a unit the coordinator is no cheaper for each than before. Memory limits them now.

## What went wrong

- In all three runs on 500, the gridding was done in a minute, but some facets had next to nothing, and
  were moved only once the gridders stood idle. In the second the network reported lost links to four
  machines. We left those out of the third, and it lost links to five others.
  A facet worker that lags should be moved before that.
- In the last run the status said "the store" for half a minute, until we cancelled it. One machine had
  lost its link to the only gateway that we had given it. Loading or saving a facet is repeated on the
  same host for as long as the store is unavailable, which would explain it. That is not fixed.
- We gave the machines back before the direct sums had ended. The two complete runs had exact counts,
  but only 22 and 11 of their 64 facets were checked: 4.6e-8 and 4.7e-8 at faint pixels.

## Not tried

Merging a gridder's finished units into one offer. It would divide the calls of the coordinator and of
every facet worker without lengthening units, at the price of a ledger entry for several at once.

## Later: 4,000 gridders in the simulation

`python -m tests.simulation.scale` has 500 nodes of 8 gridders, 16 facets and 120 units a second. It leaves out Ray's own cost for each call.

| | calls to collect | pings | cores |
|---|---|---|---|
| before, under a profiler | 115,544 | 17,012 | 0.77 |
| calls to facet workers paced among over 200 gridders; only facets' hosts pinged often | 1,638 | 5,667 | 0.43 |
| and all gridders looked over every 2 s, not four times a second | 1,634 | 5,699 | **0.26** |

The price is that among 500 nodes, one that holds no facet is pinged only every 18 s, so its loss is noticed that much later. Up to 32 nodes nothing changes.

**On 500 real machines the aim is still missed**: 0.3 to 0.5 of a core while idle, and 0.6 to 1.0 in a pass of about 45 units a second.
On 32 machines it took 0.58, and on 63 it took 0.5 to 0.7, so the cost hardly depends on the size. In a profile on 63, half of the event loop's
busy samples were in Ray's making of a call, and few in our decisions. Fewer calls for each unit, or a cheaper transport, is what remains.

## Counting calls

We then measured a real coordinator on a virtual machine, with about 100 idle nodes spread over a few others. It took 0.38 of a core to make about 140 calls a second,
and nearly as much as it had on 500. So a call costs 2 ms there, whatever it carries, and the size of the cluster matters little.
In the simulation of 500 one-core nodes, **seven calls in ten were pings and timings of links**, and not units or offers. We had been trimming the wrong calls.

| change | effect |
|---|---|
| the coordinator pickles its own calls and replies, and gives Ray only bytes | on a quiet core, a call like a unit's fell from 1.35 to 0.72 ms. A ping had cost 0.93 |
| beyond 32 nodes, only the facets' hosts, or 8 witnesses, are pinged twice a second, where 32 nodes were | 48 fewer pings a second when idle, and 32 fewer with 16 hosts |
| pings leave together, four times a second, so that Ray's threads wake less often | not measured by itself |
| links are timed less often beyond 128 nodes | 44 calls a second became 7, at 500 |
| the ring of nodes is kept in order, and not sorted for each timing | 12% of the event loop's samples, in the simulation |
| among 500 gridders, all are looked over every 0.75 s, and not every 0.25 s | that had been 19% of them |

| cores | before | after |
|---|---|---|
| about 100 idle nodes | 0.38 | 0.24 |
| 500 machines, idle | 0.3 to 0.5 | 0.22 |
| 500 machines, over a pass | 0.6 to 1.0, with 64 hosts and 45 units a second | **0.47 to 0.49**, with 16 hosts and 23 units a second |
| 4,000 simulated gridders, without Ray | 0.28 | 0.22 |

The third row's layouts differ, so not all of its gain is the code's. That left no slack. Since Ray's head had proved to notice a lost node first, nodes that
hold no facet are now pinged four times more seldom again at 500, every 75 s. In [the second try](five-hundred-machines.md#the-second-try) it took **0.32 to 0.36**, on another machine, whose processor may have been faster.
The price is that a hung facet worker with no facets, or a slow link of a node with none, can go unnoticed for a minute, or for ten, at that size.

A transport of our own for pings would be cheaper still, but it would not show that a worker's Ray threads are alive, which is what a ping is for.
With 4,000 real gridders there would be five times these units a second. That has not been run, and would probably take about a core.
