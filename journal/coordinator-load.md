# The coordinator's load on 500 nodes

The aim is half a core. **It is missed while the stream is at full speed: 0.56 to 0.63**, and [later](#later-4000-gridders-in-the-simulation) 0.6 to 1.0.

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
