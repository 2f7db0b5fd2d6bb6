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

## Where it stands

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
