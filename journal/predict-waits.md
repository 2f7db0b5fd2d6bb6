# What a predict waits for

## The problem

Gridders were busy for only 65 to 78% of a predict, and `wide` for 80% of either pass. We suspected
the exchange: one small batch ahead, a facet worker bound by its GIL.

**That guess was wrong.** Runs now report where the gridders' time went. On a quiet VM of 32 cores,
4 nodes of 8, at `3d3732a`, one run each:

| predict | seconds | busy | awaiting facets | awaiting the store, on the core | between units |
|---|---|---|---|---|---|
| `standin` | 31.5 | 64% | 2% | 2% | 32% |
| `cored` | 4.19 | 60% | 5% | 0% | 34% |

The kernel's counters showed what "between units" was. `standin` computed for 20 s and then stood in
I/O wait for 10, with both of each gridder's units waiting for their last writes. While it computed,
3 to 10 of the 32 cores were in the kernel.

## The order of units

The plan hands out the costliest units first. Those are sparse: `standin`'s seven costliest hold 11 to
50 MB each, and units that cost a tenth as much hold 234. So the disk idles at first and then gets most of
16 GB at once. A small queueing model of the real plans (32 gridders, one disk, costs off by 20%) gave:

| seconds, with a disk of | 800 MB/s | 1,600 | 3,000 | no limit |
|---|---|---|---|---|
| `standin`, costliest first | 23.0 | 14.1 | 10.6 | 9.7 |
| dense and sparse merged evenly | 22.0 | 11.8 | 10.0 | 9.9 |
| merged, the dense ending at 70% | 21.9 | 11.7 | 10.3 | 10.2 |
| `cored`, costliest first | 5.6 | 3.4 | 2.4 | 1.8 |
| merged evenly | 5.4 | 2.9 | 2.1 | 1.9 |

We merge evenly, and only in a predict, since with no disk to wait for it lengthens the tail. The
plan's order by w-plane serves only a facet that cannot hold every plane. If it can, an invert now takes
the costliest unit first, whatever its plane.

## The cost of a write

32 threads wrote 1,600 files of 2.4 MB, each synced, renamed and its folder synced. Twice, in turn, on a
disk that had other users:

| | MB/s | CPU-seconds a GB |
|---|---|---|
| through the page cache | 1,072, 928 | 3.0, 3.4 |
| `O_DIRECT`, from a buffer in huge pages | 1,412, 1,505 | 0.8, 1.1 |
| through the cache, and dropped from it after the sync | 1,149, 1,618 | 1.3, 1.3 |

The price is in fresh pages, not in the copy. Gridders now drop what they have written. That is two lines,
where `O_DIRECT` needs aligned buffers and a fallback, and from ordinary pages it was the slowest of
all (797 to 952 MB/s against 1,443 to 1,558, with half as many files). Whoever reads a prediction now
reads the disk. Gridders also have 12 writing threads instead of 6; that was not measured alone.

## The head and the tail

- A facet worker unfolded every resident plane in order when it loaded, under each facet's lock. With
  20 planes on one node, `wide`'s first units waited 6 s for the few that they needed. Now only the first
  plane is made ready, and the others when asked for.
- A fold was some ten NumPy calls for each small block, on one thread for each facet, and a facet worker
  with 8 cores kept 3 busy. It is now [native, and shared between 8 threads](exchange.md).

## After those changes

At `1f21e3d`, which also has faster towers, on another such VM, whose host was short of CPU. One run each:

| | seconds | fixed | busy | awaiting facets | the store | between units |
|---|---|---|---|---|---|---|
| `wide` invert | 12.0 | 0.59 | 94% | | 0% | 6% |
| `wide` predict | 14.1 | 0.69 | 91% | 4% | 1% | 5% |
| `cored` invert | 4.67 | 0.64 | 85% | | 1% | 14% |
| `cored` predict | 4.19 | 0.48 | 73% | 5% | 1% | 20% |
| `standin` predict | 31.3 | 0.82 | 53% | 1% | 15% | 31% |

**`standin` and `cored` still miss 85%, and neither predict was faster.** On both VMs the disk slowed
part of the way through `standin`. On the second, some 20 cores were in I/O wait for 15 s in the middle
of the pass, and the end of the ingest before it waited too. So the order's gain is modelled, and not yet
measured. Also, for the first 2 or 3 s of a new cluster's first pass 20 cores are in the kernel, most
likely giving the gridders their first pages. That counts as busy.

## The core is free before the writes end (ba4f0fb)

A trace of every unit of `cored` on 32 cores showed what I had misread. I thought that *both* of a gridder's
units were waiting for their writes. Mostly it had only one. A second unit is queued behind a first only if
both will end before the pass does, so that the tail stays short, and a unit that was merely writing counted as
a first. Of 151 core-seconds, 81 computed, and units spent 71 between their last chunk and its last sync, 0.5 to 1 s each.

| option | verdict |
|---|---|
| three units for each gridder | the same rule would withhold the third. Not built |
| receipts that ride on a later call | no more calls, but the last needs one anyway, and a pause waits for it. Not built |
| **`predict` returns when the core is free, and a second call waits for the receipt** | chosen: one more call for each unit |

The audit found what that broke: a gridder whose writes hang now looked idle, so it was given the second copy
of its own overdue unit, and no third is ever made. Only a gridder with nothing to write takes a straggler now.

## Writing from memory that is reused (d095d31)

32 processes of 12 threads, on 8 cores of a busy Xeon, wrote 3 GB in synced files. Twice each, in turn:

| | MB/s | CPU-seconds a GB |
|---|---|---|
| through the cache, 1 MB files | 1,613, 1,610 | 2.7, 2.7 |
| the same, several chunks packed in 8 MB | 1,566, 1,971 | 3.7, 2.1 |
| `O_DIRECT` from ordinary pages, 1 MB | 778, 1,229 | 1.7, 1.8 |
| from huge pages, 2 MB | 1,779, 1,976 | 1.3, 0.8 |
| from huge pages, 4 MB | 2,055, 1,937 | 0.5, 0.5 |

I had expected fewer syncs to be the gain. Packing gained nothing, and would have changed receipts. So each chunk
is still an object, made in one mapping of huge pages and written from there. The lowest gap that fits is used,
so a quick disk touches little of it.

`cored`'s predict on 8 cores of that Xeon, where the disk is not scarce. Two clusters each, two predicts on each:

| | seconds | CPU-seconds in the kernel |
|---|---|---|
| before | 8.63, 8.25, 8.94, 9.08 | 10.6, 9.8, 12.5, 10.7 |
| the core is freed | 8.15, 7.89, 8.41, 7.96 | 10.7, 8.7, 10.7, 8.3 |
| and memory is reused | 8.08, 7.88, 8.72, 7.68 | 8.9, 5.8, 12.2, 7.5 |

On 32 quiet cores `cored`'s gridders were then busy for 73 to 80%, against 61 to 67% on an earlier VM.
**The gain in seconds is not established.** In turn with `30c1d17`, neither `cored`'s predict nor `standin`'s was faster
([the pairs](superseded-figures.md#against-earlier-commits)). Only the runs on 8 cores above were, by about 7%.

## The disk has a debt

On the quiet VMs `standin`'s predict then took 27.8, 24.2 and 30.6 s, and in turn with `30c1d17`, 27.7, 16.9 and
30.0 against 23.7, 21.0 and 23.7. I feared `O_DIRECT`. So both ways wrote 31.5 GB there, in turn, with no service:

| | seconds | CPU-seconds | MB/s in the first 6 s | in the next 20 |
|---|---|---|---|---|
| `O_DIRECT` | 41.2, 30.1, 31.4 | 22, 27, 26 | about 2,000 | about 470 |
| through the cache | 31.0, 32.1, 35.2 | 45, 41, 42 | about 1,900 | about 500 |

**Such a disk takes 12 GB quickly, and then falls to a quarter of that rate**, whichever way it is written. Those
predicts came straight after their ingest of 16 GB, which had itself become faster (13 to 20 s against 26 to 39), and so left the
disk less time to recover. That also explains the two slow runs above. [The guide](../docs/performance.md) has
whole cycles, in which an invert comes between.

## It may cost time on S3

On five separate machines whose S3 store was the limit, `standin`'s predict made 368 (their first run), 487 and 453 MB/s
with these changes, against 491 and 548 [without](separate-machines.md). That is few runs, but all three are slower. A
store that is the limit cannot gain from a freer core, and we have not found why it would lose.

## Tried, and not kept

- **Ending the dense units early**, so that the last writes are small. On 28 cores of the busy Xeon, the median
  of four predicts of `cored` was 3.96 s as it is, 3.86 with them ending at 75%, and 3.96 at 50%.
- **Keeping 1 GB of freed memory**, measured this time by a profile. Clearing pages fell from 7.7, 6.2 and 3.3
  core-seconds to 7.3, 4.8 and 1.1, of about 70, in two inverts and a predict. That is 2%, for less slack under the cap.
- **Degridding in single precision**, on paper only. The tapers magnify a rounding of the grid by about 40 for a
  dense model, and 600 for a source in a corner, which would pass 1e-6.
