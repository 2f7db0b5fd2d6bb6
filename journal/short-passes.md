# The fixed seconds of a short pass, and the cost of ingest

**The problem.** After [the first round of trimming](lean-service.md), an invert of a snapshot of 1e8 visibilities still took
1.46 s on 8 cores, and its gridders were busy for half of that. I logged when some thirty functions began and ended, in every process.

| seconds, on 8 cores with AVX-512 | invert | predict |
|---|---|---|
| planning | 0.17 | 0.12 |
| loading the model into the facets | | 0.35 |
| gridding | 0.77 | 0.84 |
| pulling contributions, after the last unit had ended | 0.28 | |
| folding and writing the facets | 0.15 | |

A profile of longer passes was flat. On a small `standin`, two thirds of all CPU time was the native transform, 14% the kernel, and 11% Python.
No function of the service took over 6%, and that was the kernel clearing fresh pages.

## Planning

Two thirds of planning went on pricing every width of subgrid with every thickness of plane, five times over. A pass of under
about ten seconds now walks downhill from a usual layout, and tries them all only if that does not fit in memory.
For nine shapes on three clusters it chose the same layout each time, but for `demo`, where it found a slightly cheaper one.
Planning fell from 0.07 to 0.31 s to 0.03 to 0.13 s.

Keeping a plan for the next run would have saved more in a benchmark that repeats one pass, and little for a user. It was not built.

## The facet worker's backlog

A facet worker made 214 pulls of about 3 MB. Each took 2 ms of its own CPU time and 10 to 40 ms by the clock, even with idle cores,
because sixteen threads queue for the GIL several times in each call. These are the fixed seconds of three inverts each:

| | fixed seconds |
|---|---|
| as it was | 0.56, 0.43, 0.51 |
| gridders compute at `nice` 10 | 0.60, 0.33, 0.37 |
| gridders compute as batch tasks, with slices of 50 ms (before planning was shortened by 0.1 s) | 0.75, 0.77, 0.67 |
| messages of 16 MB, and 4 pulls at once in place of 16 | 0.41, 0.30, 0.27 |
| **messages of 16 MB, and four times the credit** | 0.40, 0.28, 0.29 |

The last was kept, since with fewer pulls one silent gridder could hold them all. It applies in full only where a facet worker
has 48 GiB, and not at all below 12 GiB, so that small caps plan as before.

I had guessed that the facet worker was waiting for a core, and that priorities would cure it. They helped least, and
they would let any other program on the node starve the gridders.

## Ingest

Forming Stokes I took ten sweeps of NumPy, and each row was read by three calls from Python. Each is now one native loop.
For 1.9e8 visibilities, the senders' user time fell from 6.0 s to between 3.9 and 4.7. Most of what remains is in the kernel: copying
48.7 bytes a visibility out of the page cache, and finding fresh pages for the 12.3 that are stored.

Two things had made ingest look slower than it is. A virtual environment without bytecode adds a second to every command. And the
benchmarks began as soon as a new cluster answered, while it was still importing libraries and faulting in memory. They now wait until it is idle.

## Not built

- **Memory that an idle facet worker keeps faulted in.** Loading a model takes 0.2 s longer whenever the virtual machine's host has taken the pages
  back. But the reserve would have to be cut to each plan's figure, for every kind of operation, and a real node does not have that cost.
- **Taking each chunk's sum of weights from the chunk table** would save 2% on `wedge`. The sum is recomputed as part of the proof that each chunk was counted once.
- **Mapping chunks** would save the copy, 4% on `wedge`, but turns a disk's error into SIGBUS.

## What measuring it all showed

[The performance page](../docs/performance.md) has the figures. These are the worst rounds against ducc0 on 8 cores, before and after the changes
here and [those to the inner loops](inner-loops.md). They were taken on different VMs, so the two kinds of change cannot be told apart.

| invert / predict | `ad3bc5f` | `a3649ad` |
|---|---|---|
| `wedge` | 9.7 / not measured | 11.4 / 9.5 |
| `standin` | 6.5 / 4.4 | 7.6 / 5.4 |
| `cored` | 8.1 / not measured | 7.9 / 4.1 |
| `wide` | 7.2 / 2.7 | 7.0 / 3.4 |
| 4 visibilities a pixel | 5.0 / 3.4 | 6.7 / 3.9 |
| a snapshot | 4.6 / not measured | 6.1 / 4.1 |
| 4 channels | 3.6 / not measured | 3.6 / 3.1 |
| 32 channels | 2.7 / 1.9 | 3.3 / 2.0 |

Two findings are still unexplained.

- Weights and gains add 38% to a pass over `wedge`, against 4 to 10% in the transform alone. They should have been timed through the service first.
  Reading tiles of density and gains, and smaller units in a plan that leaves room for them, are the first things to look at.
- In one round, `wide`'s invert had 4.7 fixed seconds of 19. Its facets fold about ten w-planes each, all at the end, when no gridder has work.
  That is the likely cause. Folding a plane as soon as its last unit has arrived would overlap the two, though it would save no CPU time.

I also set the time limits too low for ducc0 and the checks, and so lost its third round of `standin` and three figures on 32 cores.

`benchmarks.time_order` used to time the transform alone, as [its entry](time-order.md) describes. It now times whole passes over stored chunks.
