# Sparse towers and crowded tiles

## The problem

`cored` was 2.6 times as fast as ducc0, against an aim of 5, and `standin`'s predict about twice,
against 2.5. I gridded their units outside the service, eight processes side by side on a busy Xeon,
and profiled that. Like runs there differ by 10 to 20%.

| share of a `standin` invert, at 78f3b10 | |
|---|---|
| 32% | the samples |
| 27% | copies to and from the FFTs |
| 9% | the FFTs themselves |
| 8% | moving a dense tile's buffer into its strip |
| 4% | page faults; 19% in a cold run of `cored` |

So the towers were bound by memory, not arithmetic. Beyond its 2 MB of cache, a core of that machine
reads 10 GB/s, and with eight at work each faults in 0.5 GB/s. A tower's scratch was up to 640 MB.

A census of `standin`'s towers showed two different jobs:

| samples for each cell of each layer | samples | cells of layers | of which in a tile and slab with a sample |
|---|---|---|---|
| under 0.01 | 1.3e7 | 2.7e9 | 8% |
| 0.01 to 0.3 | 2.4e8 | 3.6e9 | 35% |
| over 0.3 | 5.6e8 | 1.0e9 | 47% |

Most of the volume is nearly empty, and most of the samples lie several hundred to a tile and slab.

## Chosen (ca72e78, dad4d87)

**Descend the tower a group of eight layers at a time**, where before a strip went through all its
layers. Only one group is ever half transformed, so the scratch is about a third of what it was, and
does not grow with the height. Storeys, each of which paid for seven more layers, are gone. A group
lies in the memory of the one above it, a strip behind, so it is cleared while still in cache.

**Touch only what samples reach.** A bit for each block of a column says so. Other cells are not
cleared, read or copied, and columns with no bit are not transformed.

**Layers in pairs of (real, imaginary).** A sample's eight layers used to straddle two groups, which
cost two visits or a buffer. Now they take 2.75 vectors instead of 2 with AVX-512, and 4.5 instead of
4 with AVX2. Only a tile and slab with more than 32 runs gets an aligned buffer.

**Sort a tile's samples by cell, and grid them in twos.** Gridding is bound by its stores: one for each
cycle, or 74 ns a sample. Two samples that nearly coincide share theirs.

Milliseconds for one tower, the least of three, old and new side by side:

| | | AVX-512: grid | degrid | AVX2: grid | degrid |
|---|---|---|---|---|---|
| 3e5 samples, 3.2e7 cells | before | 590, 503 | 588, 471 | 668, 584 | 635, 524 |
| | first version | 451 | 537 | 572 | 606 |
| | with buffers and fetching ahead | 360 | 424 | 458 | 644 |
| 4e6 samples, 3.6e6 cells | before | 565, 713 | 446, 593 | 732, 726 | 590, 584 |
| | first version | 560 | 516 | 682 | 639 |
| | with buffers and fetching ahead | 432 | 446 | 591 | 531 |

The two figures for "before" go with the two rows below them. Gridding gained a fifth to a third.
Degridding gained less, and with AVX2 nothing that this noise can show. All of `cored`'s units went
from 62 core-seconds to 42 to 46. `docs/performance.md` has whole passes.

## Tried, and not kept

**A kernel for each unit.** Eight taps need 64 cells instead of 100, on a grid twice as large. I
timed units with both, and took the better for each, which flatters:

| core-seconds | 10 taps | 8 taps | the better of each |
|---|---|---|---|
| `cored`, AVX-512 and AVX2 | 13.5, 16.6 | 16.4, 20.6 | 13.0, 16.1 |
| `standin` | 29.3, 36.4 | 35.8, 44.9 | 28.3, 35.7 |

I had worked out 6 to 9%. It is 2 to 4%, for a second taper to undo.

**Finer chunks in the sparse outskirts.** With 32 gridders, overlapping units transform 1.5 to 1.8
times the cells that they do with 4. Halving broad groups of rows further gave `cored` 70% more chunks
and `standin` 41% more, and saved 10% and 4% of their planned seconds. Each chunk costs a durable
write, which is what bounds ingest and `cored`'s predict.

**Keeping 1 GB of freed memory instead of 64 MB.** Invert was 9% faster and predict 14% slower, which
is the noise. The planner now prices a gridder's scratch instead, at 1 ns a byte, and takes narrower
towers for short passes.

## Memory faulted in beforehand

Built in 8293559, removed in 0fc8513, and brought back in bcc325e. Page faults were 12% of a warm
cluster's `cored` invert on a virtual machine, so each idle gridder with a cap of 1 GiB or more kept
448 MiB faulted in. Seconds on 32 quiet cores, the two commits in turn, all answers checked:

| | without, 5560295 | with, 8293559 |
|---|---|---|
| `cored` invert | 3.47, 2.83, 2.71 | 2.78, 2.86, 2.79 |
| `cored` predict | 3.24, 3.46, 3.35 | 3.48, 3.62, 3.62 |
| `standin` invert | 15.74, 14.94, 14.04 | 13.28, 12.72, 14.79 |

The short passes that it was meant for gained nothing, and predict was slower each time. `standin` was
faster in two pairs of three, but the ranges overlap. That is not worth 14 GiB on a machine of 32 cores.

Later, `standin`'s invert was 2 to 5% slower than at `30c1d17` in three pairs of three. That commit had the
reserve, and lacked weighting, users and self-calibration, so I timed the two causes apart. A new cluster's
first invert of `standin --set dumps=8 --set size=4096`, on 8 cores of a busy Xeon, in rotating order:

| | CPU-seconds in the kernel | outside it | seconds |
|---|---|---|---|
| `30c1d17` | 3.9, 5.6, 5.4, 4.8 | 36, 49, 40, 37 | 5.62, 7.67, 6.13, 5.70 |
| the same with its reserve turned off | 14.5, 11.5, 7.8, 9.7 | 40, 37, 38, 45 | 7.43, 6.54, 6.21, 7.40 |
| `9fcb484` | 8.7, 10.7, 8.5, 12.6 | 38, 35, 38, 49 | 6.31, 6.25, 6.42, 8.38 |

So it was the reserve, and I had been wrong to take its gain for noise. I still left it out, reckoning 0.6 s a
pass, or 4% of `standin`. That was wrong too: 32 cores that fault at once each wait longer. The whole `standin`'s
invert on all 32 of that Xeon, otherwise idle:

| | seconds | CPU-seconds in the kernel, on 8 of the cores |
|---|---|---|
| `30c1d17`, with its reserve | 11.53, 12.04, 10.14 | |
| `42e2b8b`, without, in turn with that | 13.35, 13.83, 12.67 | |
| `30c1d17` with it turned off; these answers were not checked | 12.56, 12.70 | 17.3, 18.1 |
| `bcc325e`, with it again; nor these | 11.72, 11.76 | 5.9, 7.3 |

**It stays.** It is worth 1 to 2 s of each pass on a virtual machine, where fresh pages are dear, and a
self-calibration has twenty passes. It takes only memory that the node has set aside for that gridder anyway. A predict
gives the heap's part back before it maps its own memory for writing, so that the plan's figure holds.

## Not built

**Nodes on the grid's columns.** A track could be resampled at whole and half cells of u, so that each
node needs taps along v and w only: a tenth of the multiplications, for twice the nodes. But it needs
a filter of 16 to 32 taps for each track, a second grid for tracks that run along v, and has no reuse
in the first-level cache. On paper a pass gains 1.2 to 1.35 times, and my paper figures here have been
too good by about that much.

## Wrong guesses

- That pairs would take a sample from 140 ns to 90. The first version gained nothing: it spent the
  saving on the third vector, and on waiting for samples' values, which it fetched in bursts of a
  hundred runs. They are now fetched one run between samples, from blocks with huge pages.
- That a buffer pays from 16 samples in a tile, as the old code had it. It is nearer 200.

## What bounds it now

On an EPYC with AVX2, the multiplications of the samples: about 250 ns a sample for each of a core's
two threads, by a profile of `standin` in the service.
