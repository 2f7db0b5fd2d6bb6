# Checkpoints that saved nothing

A `karoo` run of 65,536 pixels at 3b537fb had next to nothing saved after 250 s, so two facets began
again from nothing. One facet worker peaked at 3,203 MiB, against the plan's 2,590.

## The causes

We suspected the facet's lock, for which 16 pulls now compete. That was wrong. One worker's memory
shows its copy of the pixels made 50 s into the pass, when it was due. It was then written for 180 s,
and read back for 30 s more.

**We had starved the store.** In the three machines' logs that we kept, the volumes made during the run
belong to just two gateways. They filled at about 240 MB/s in all. A round of checkpoints is 64 x 512 MiB, written
twice: 69 GB, or nearly five minutes at that rate. Writing twice had doubled it since the first run.

**Skyfacet made that worse.** Checkpoints are staggered over half an interval, so on a slow store all 64
were under way together, and none ended until nearly all did.

**Two things kept memory alive.**

- A save held its whole facet, even after the facet had been dropped. A worker that lost one facet and
  was given another then held both. That fits the 3,203 MiB, but we did not confirm it was this worker.
- A put that failed left its bytes in a reference cycle, through the retry library's frames, until the
  next full collection. Each repeat of a failed save could add 512 MiB. We found this by reading, and
  confirmed it against a closed port.

## What we changed (ab54d24)

A third of the facet workers, or four, save at once. Resting already held them to that on average, so
a healthy store loses nothing. A save holds only a snapshot, and reads it back 16 MiB at a time. A
failed request clears those frames. `saving_seconds` is in a run's statistics.

We starved a store on purpose: 16 machines of 2 cores, with a facet of 8,192 pixels each, checkpoints
due every 30 s, and one gateway, which took 80 to 160 MB/s. Each was run once and then abandoned, so no
answer was checked.

| | first progress saved | progress at 155 s | reports of waiting for the store | facet workers' peak, of 2,461 MiB |
|---|---|---|---|---|
| all at once (55479c5) | 155 s | 0.1% | 7 | 2,311 |
| six at once | 86 s | 3.3% | 0 | 2,310 |

In the first, a facet worker's connection also timed out, and its facet began again. After the second
we stopped the gateway for 38 s, and no peak passed 2,310 MiB.

That helps a little. The cure is to give the store what the checkpoints need. With a gateway on each of
48 machines, a checkpoint took 20 s, and a lost facet resumed from its own
([the figures](scaling-before-time-order.md)).

## Not tried

Writing one copy when the store keeps two of its own. It would halve the cost, but a store's replicas
share any damage that is done on the way in, and progress may never be taken back.
