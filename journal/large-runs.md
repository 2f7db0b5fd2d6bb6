# The large runs on true input

[docs/scaling.md](../docs/scaling.md) has the results. This page has every run, and what they made us change.
The runs took 536 core-hours. Several sites ran side by side, so they may have shared hosts and the network between them.

## Inverts of `wedge` on 63 machines

172 GB, with seconds from submit to complete. Only the last three rows were checked by direct sums: our script deleted the others' images
before their check had read them. All had exact counts.

| code | facets | | seconds | from the caches | GB/s |
|---|---|---|---|---|---|
| at first | 64 | cold | 32.9 | | 5.2 |
| | 64 | one at a time | 13.6, 16.5, 15.7, 14.9, 11.6 | 93 to 96% | 11.9 |
| | 16 | one at a time | 14.4, 14.5, 11.6 | 87% | 12.7 |
| | 16 | three queued | 69 for six | about 70% at the end | 14.9 |
| with fewer second attempts | 16 | cold; then one at a time | 31.1; 13.6, 12.6 | 93% | 5.5; 13.2 |
| with units that wait for their node | 16 | cold; then one at a time | 28.8; 10.1, 10.7, 10.7 | 99% | 6.0; 16.4 |
| | 16 | three queued | 55 for seven | 84 to 97% | 22.1 |
| the same, on new data | 16 | cold | 30.0 | | 5.7 |
| | 16 | three queued | 77 for nine | | 20.1 |
| | 16 | one at a time | 9.6, 10.2 | 96% | 17.4 |

We had guessed that 64 facets, with four times the messages, were what held the first runs back. Sixteen made almost no difference, so the
planner was left as it is. The later runs kept 16, and 64 were not tried again.

A cold pass cannot reach 10 GB/s here. That would be 15 GB/s of stored bytes, and all 63 links together carried 8.9.

### Units that wandered

A node that had no unit of its own left took another node's. That unit came from the store, which takes several times as long, so it ended
after its own node would have finished it. With several runs queued it was worse, since a gridder took another node's unit of one run before
its own of the next. And the coordinator then remembered the taker as the holder, although the taker's cache was full and had kept nothing.
So the share of hits fell from pass to pass. The scheduler's own tests had shown none of this, because in them a miss cost no time and no cache was full.

A unit now waits for its node, unless that node has more units waiting than gridders, lags, or has begun nothing for a unit's time. A gridder
reports the bytes that it could not keep, and is not remembered as their holder.

### Second attempts in a burst

The store repeats a request that takes eight times as long as is usual. What is usual was learnt from small and large requests alike, and a gridder
sends eight large ones at once. So a full link made many look late, and repeating them filled it further. Both attempts also stay in the store until the
object is deleted: 7.5% of an ingest on five machines was there twice. A large request is now judged by all the bytes that are under way, and apart
from small ones. On the next ingest that share was 1.6%.

## Ingest

The first ingest of those 172 GB took 198 s, and the last 111 s. [The senders had been waiting for their progress bars](many-senders.md#the-cause).

## `standin` on five machines

Four observations gave first inverts of 20.2, 22.2, 25.8 and 21.9 s, and later ones of 8.9 to 14.0 s. The third was not checked by direct sums.
Two predicts stopped because the store was full, as did a repeat of the first. Two took 38.4 and 39.4 s, and during the first an OSD was fenced as slow.
Ingest, with its generating, took 55 to 95 s.

The predict is no faster than it was on SeaweedFS with two copies, on other such machines, although it writes half the bytes. Its gridders are busy for a fifth of the time,
and each machine sends about 125 MB/s, where the network alone gave 320. For the first 8 to 15 s hardly a unit is durable. We did not find why [until later](writing-to-a-busy-store.md).

**A leak.** After the store had been full for four minutes, some of the predict's gridders passed their memory cap and were killed.
They were replaced, and the run went on waiting. A failed write to Ceph left its bytes in a cycle of references through its error, which only Python's
collector frees. That is mended and has a test, but the full store has not been tried again, so it may not be the only cause.
The copy that the store makes of each write, for a second attempt, was still not in a gridder's plan. [Both have since been dealt with](writing-to-a-busy-store.md#memory-and-a-full-store).

## Two things that only a large Ceph site showed

- `site prepare` made its pools once three OSDs were up, and Ceph refused 2,048 placement groups for so few. It now waits for half of the OSDs.
- A monitor will not start with less than 1% of its disk free, which here was 2.5 GB beside an OSD's file. That limit is now off.

## 500 machines

One invert of 1.5e12 generated visibilities, to 16,384 pixels and 64 facets. A storage machine could not be reached by most of the others from the start,
and the nodes joined all the same. Planning took 19 s. Gridding then ran at 2e10 to 3e10 visibilities a second, but from its first seconds
some facets fell far behind. In the end the network reported twelve machines that each lacked links to up to about 90 others. We take those to be facets' hosts, which
talk to all 500, but did not record where the facets were.

From 69 s until we stopped, at 119 s, the status was almost always "facets to load". The scheduler's rules explain that.

| rule | why it fails among 500 | now |
|---|---|---|
| a facet moves if half of all gridders cannot reach it | a tenth cannot, so they sit out and their units are gridded again | also if 8 more nodes cannot reach it than the median facet |
| one facet moves at a time | nothing is released while a facet is away, so each move stops the pass | up to a quarter of the facets move together |
| a move waits for a checkpoint for as long as the facet has gone unsaved | the checkpoint must cross the same bad links, and a facet that is far behind has little to save | the wait is in proportion to what the facet holds, and 5 s at least |

These have tests of the scheduler alone (`tests/scheduler/test_moves_on_many_nodes.py`), and have not run on 500 machines. They may not be enough:
if it is talking to 500 peers that breaks a one-core machine's links, a facet's next host will fail in the same way.
[The next tries](five-hundred-machines.md) put the facets on larger machines, and completed.

## The capacity model

A term for fixed seconds was tried again, and the fit set it to zero again. The runs to fit were chosen before any fit: the first of each preset, but for those
of `wedge` whose units wandered. The model counts the bytes as stored, where it used to count 8 for a visibility.

## Not done

[These were measured later](four-to-sixty-four-machines.md).
The budget ended before 4, 8, 16 and 32 machines were compared, for passes or for ingest. The trial of 40 users with a machine dying did not start, because the benchmark
had been run on that cluster before and needs a new one. Starting 500 machines and copying files to them took longer than their run, and cost about 120 core-hours.
