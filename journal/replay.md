# Replay: grid again, or keep a log

The choice here has since been reversed, with [a log on each gridder's own disk](quick-failover.md#a-lost-facet).

## The problem

When a facet worker is lost, its facets go back to their last checkpoint, and must be sent every unit
since then. The gridders have let those units go. So the loss of one node costs time on all of them.

## Two designs, both built

- **Grid again.** Gridders read the chunks and grid the units a second time, for the lost facets alone.
  It costs nothing until something fails.
- **Keep a log** (`4416f0b`, removed from the tree by `bbb6ac2`). A gridder writes each unit's subgrid
  images to the store, and a replay reads them. An absent or damaged entry is gridded again, so this
  design contains the first. The images must stay complex128 ([why](precision.md)), and the log is then
  about 0.45 of the plan's `exchange_bytes`.

## Measured

    python -m benchmarks.replay standin --set dumps=32 --set size=5760 --nodes 4 --cores-per-node 8  # last at db6d36e

An invert of 1.0e9 visibilities, generated as they stream, on 32 quiet AMD EPYC cores. A second pass
loses a facet worker at 60%, with no checkpoint. The commits ran in turn, with new data each time, and
every answer was within 7e-8.

| | run | undisturbed, s | with the loss, s | added | units replayed, of about 136 |
|---|---|---|---|---|---|
| grid again, `bbb6ac2` | 1 | 14.5 | 17.9 | 3.4 | 54 |
| | 2 | 12.5 | 16.4 | 3.9 | 40 |
| | 3 | 12.5 | 17.1 | 4.6 | 66 |
| the log, `4416f0b` | 1 | 13.2 | 14.4 | 1.2 | 50 |
| | 2 | 14.3 | 13.5 | -0.8 | 58 |
| | 3 | 12.5 | 12.8 | 0.3 | 65 |

**After a loss the log is clearly faster**: 13.5 s against 17.1, in medians. Undisturbed, it took 13.2 s
against 12.5, which is within the spread of either.

The undisturbed pass is the cluster's first, so "added" may be too low for both. And this is the log's
best case: about 1.1 GB, written to a local disk that takes 1,661 MB/s, and read back while the page
cache could hold it. It was not measured on S3.

## At full size

This is arithmetic, not measurement. The 400 TB run takes 20,000 s at 20 GB/s, and its plan's exchange
is 40 TB.

| | grid again | the log |
|---|---|---|
| every pass | nothing | writes 18 TB: 0.9 GB/s, or 4.5% of the input, kept until the run is swept |
| each loss, with checkpoints every 300 s | about 150 s of the cluster's work, or 0.75% of the pass | reads about 135 GB, in place of 3 TB |

If the log slows a pass by 1%, it pays from the second loss in that pass. If the store is the limit, and a
byte written costs what a byte read does, it slows a pass by 4.5% and pays only after six losses.

## The choice

We grid again. Checkpoints already bound what a loss costs to under 1% of a long pass, and to part of a
short one. The log would charge every pass in store traffic and space, and on
[separate machines](separate-machines.md) gridders that read from S3 were already idle for about half of the time.
It is also a second path through recovery, which would have to be tested under faults.

The log is the better design where the store has writes to spare and a pass loses several nodes, as on
machines that can be reclaimed at any time. It is 76 lines, and would first need to delete entries that a
checkpoint covers.
