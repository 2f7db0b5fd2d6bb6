# The exchange alone

## The problem

64 facets x 1,024 subgrids on 16 cores passed 8,400 contributions/s in an invert and 3,700 in a predict,
against an aim of 10,000. A profile on 8 cores had no hot spot: a quarter was the kernel, and NumPy,
libc and Python had about 14% each. But a timeline showed that a third of each pass was not exchange at all.
Predict spent 5 of its 14 s loading and unfolding, and invert 4 draining and folding.

## Folds, cuts and joins

All four are pruned FFTs along the lines of an array, with a window. One native class now does them with
the towers' FFT, a line in each lane, and applies the window and the w-screen on the way in or out. On one
core of a busy Xeon, in ms, the least of several:

| | NumPy | native FFT, NumPy screens | all native |
|---|---|---|---|
| fold a plane of a 2,048-pixel facet | 200 | 108 | 57 |
| unfold it | 194 | 107 | 68 |
| divide out the tapers | 76 | 51 | 20 |
| cut 16 contributions of 144 squared | 4.2 | 1.7 | 2.1 |
| join them | 6.5 | 1.8 | 2.0 |

The machine's load moved these by up to a factor of two. As important is that a block is now one call
without the GIL, so that 8 threads can share a fold: 112 ms became 23 to 29, in fresh memory.

The first native version moved one number at a time through the lanes, and was only 1.4 times as fast as
NumPy. Sizes with a prime factor above 7, which a few odd facets have, end in a direct sum.

## Predict's messages

A batch was a quarter of the credit, though the plan allows three times the credit for its copies. That was
one subgrid, so each call fetched 1.3 MB as 16 separately zeroed and pickled arrays. A batch is now three
times as large, and a reply holds one array for each subgrid. With one facet worker for 8 gridders, which
shows its GIL best, the pass went from 19.5 s to 11.9 (one run each).

## Invert's pulls

A pull mostly waits: for the cut, then for the wire. With 16 MiB of credit a facet worker had three under
way, so four workers kept at most 12 of 16 cores busy. On 2 nodes of 4 cores:

| credit | pulls | seconds |
|---|---|---|
| 16 MiB | 3 | 11.4, 10.8 |
| 16 MiB | 6 | 11.5, 10.8 |
| 64 MiB | 6 | 10.0, 8.8 |

A facet worker now gets a 64th of its cap, up to 64 MiB. The plan counts it, as up to 144 MiB more.

## What failed

- **Ray's object store** for replies above 200 KB, against inline replies: invert 10.2 s against 9.2, predict
  10.6 against 8.8 (8 cores, one run each). The workers saved 8 to 10 CPU-seconds, but the other processes,
  the raylets among them, spent 17 to 21 more, and each worker's peak grew by about 300 MiB.
- **Touching a spectrum's pages row by row first.** We thought that threads which go down columns would
  fault on the same huge pages. An unfold took 28 to 40 ms with it, and 23 to 27 without.

## Where it stands

    python -m benchmarks.exchange --nodes 4 --cores-per-node 2

Contributions/s on 8 cores of the busy Xeon, the two commits in turn. Errors were below 1e-7. Some of the
gain is that of faster towers, which came in between.

| | invert | predict |
|---|---|---|
| `78f3b10` | 4,069, 5,853, 4,730 | 4,860, 5,107, 4,232 |
| `8704d69` | 8,240, 7,453, 6,411 | 8,473, 7,635, 7,345 |

On 16 cores of 32-core VMs, a different one for each row:

| | invert | predict |
|---|---|---|
| `3d3732a`, before | 9,220 | 5,981 |
| `1f21e3d`, without the larger credit; its host was short of CPU | 8,534, 7,690, 9,073 | 9,708, 11,332 |
| `8704d69`, on a new cluster each time | 7,005, 8,158, 8,947 | 9,594, 9,672, 11,204 |

**The aim is missed.** Predict is 1.6 to 1.9 times as fast, and reaches it in two runs of five. Invert shows
no gain on 16 cores, and is no faster there than on 8 of the Xeon's. So CPU is not what limits it, and our
guess, too few pulls, was at best part of the reason. Two of its 7 to 9 s follow the last gridding. The next
suspects, not measured, are a facet worker's GIL, which it takes for each contribution that it adds, and the
first touch of 3 GB of spectra and pixels under the facets' locks.

On 8 cores the CPU is spread thin: copying takes a tenth, Python a seventh, and clearing fresh pages a
fifteenth.

## Two more causes

On 2 nodes of 4 cores of the busy Xeon, one run each, so the seconds are only a guide:

| | invert, s | |
|---|---|---|
| as above | 12.8 | a facet worker held its GIL for 3.9 s, a third of that while adding contributions |
| one native call adds all of a unit's contributions to a plane (036d377) | 9.5, 9.5 | 200,000 interrupts to flush page tables |
| spectra and pixels are written when they are made | 9.4, 8.7 | 2,300 of those; the finish takes 1.7 to 1.9 s instead of 2.4 |

A page of `np.zeros` that is read before it is written, as `+=` does, is first mapped to the shared page of
zeros and then copied, which interrupts every core that the process runs on. With both changes all eight cores
are busy while the pass streams.

At bd6daa2, on 16 cores of a quiet machine and a new cluster each time, invert made 10,422, 11,661 and 12,074
contributions/s, and predict 13,900, 13,960 and 13,740. So the aim is met, on that machine at least.
