# Packing predicted visibilities for a local disk

## The problem

On one machine of 32 cores, `standin`'s predict took 11.8, 13.8 and 20.2 s in three like runs, and in the last its gridders were busy for only 40% of the time.
The run's own statistics gave the cause when we repeated it: gridders waited for the store for 30% of the pass, and at its end for the last writes.
The pass makes 16 GB in about 11 s. [Such a disk](predict-waits.md#the-disk-has-a-debt) takes some 12 GB quickly and then only 500 MB/s, and the ingest has just
used that allowance. How much of it has come back decides the time. So the only cure was to write fewer bytes.

[Packing](packed-predictions.md) already did that for remote stores, but took 12 to 17 ns a visibility in NumPy. That is as much as the whole transform of `wedge`.

## Making it cheap

These are CPU nanoseconds for each visibility of `standin` with AVX-512, on a busy machine. Packing includes unpacking each chunk again to compare it.

| | to pack | to unpack | bytes a visibility |
|---|---|---|---|
| NumPy | 13 | 5.3 | 4.4 |
| a native loop, which also uses the basis's symmetry to halve the arithmetic (78e5dba) | 3.6 | 2.5 | 4.6, on other chunks |
| with [rounding](packed-predictions.md#rounding) (1a9d925) | 5.5, or 8.2 with AVX2 | 3.8 | 3.0 |
| the same bytes, from loops for each instruction set and each width in bits (90ffa23) | 4.1, or 6.5 with AVX2 | 3.6 | 3.0 |

## When to pack

Every rule below was built, and they took turns on one cluster, before rounding was added. The disk had other users. A backlog is counted in
unfinished objects of 16 MB, of which a gridder has room for eight. Each entry is the seconds of every run, and then the GB stored.

| | half of `standin`, 8 cores | `cored`, 8 cores | a quarter of `wedge`, 2 cores |
|---|---|---|---|
| never | 7.1, 7.7; 8.2 | 2.5 to 2.8 in six; 4.1 | 4.3 to 4.9 in five; 4.1 |
| always | 5.9, 6.6; 3.5 | 2.1 to 2.9 in six; 1.4 | **5.4 to 5.9** in three; 1.9 |
| only while the backlog is 2 or more | **8.5**, 6.9; 4.3 to 5.2 | | |
| for 1 s after a backlog of 2 | | 2.3, 2.6, 2.9; 1.7 | 3.9, 5.1; 2.5 |
| **for 2 s after a backlog of 4** | | 2.6, 2.7, 2.7; 1.9 | 4.2, 4.6; 4.0 |
| for 2 s after a backlog of 6 | | 2.5, 2.6, 2.7; 1.9 | 3.9, 4.6; 4.1 |

Always packing would be the simplest rule, and gives the same bytes every time. But it costs a fifth where the disk keeps up, as on a laptop with a good one.
A backlog of 2 also arises on such a disk, so that rule packed for nothing. The last two cannot be told apart, and we took the one that leaves more room.
`cored` gains no seconds that we could measure here, only bytes.

On a quiet machine of 32 cores, `standin`'s predict then took 13.1, 14.2 and 14.6 s at 78e5dba, in turn with 16.9 and 18.8 s at 5ef2fc4. A third run of the
older code, the first on that machine, was cut off by a time limit. Gridders waited for the store for 0 to 7% of the pass, against 30%.
[The performance page](../docs/performance.md) has the final figures.

## Under faults

`cored` was predicted ten times on two nodes while another program filled the disk's queue, so that nearly every chunk was packed. In eight of them two gridders
were killed or paused, or a facet worker or the coordinator was killed. Counts were exact every time, and rows of every chunk were compared with ducc0 at 1e-10.
The error was 1.3e-7 for a dense model, and 4.9e-7 for one source in a corner.

## What it costs elsewhere

- A packed prediction's error is about twice a plain one's. The promise of 1e-6 holds, because the transform is planned for half of it and packing is checked against 0.4.
- Short predicts of sparse data may be slower. A snapshot and 4 visibilities a pixel took about 7% longer than at 5ef2fc4 in three runs each, with overlapping ranges. `cored` took 18% less.
- Which chunks are packed depends on the disk, so two predicts of one model differ by about 1e-7.
- Whoever reads a packed chunk pays 4 ns a visibility, and reads a third of the bytes.

## Wrong guesses

- That the backlog at one moment would be a good enough signal. A unit makes its chunks in bursts, so the first 32 MB of every burst went out plain and filled the disk's queue.
- That packing would be free once it was native, since it saves checksums and system calls. That was nearly so on `standin`, and not on `wedge`.
