# A lean service around the transform

**The problem.** Once rows were gridded along rays, the transform took about 21 ns of CPU for each visibility of
`cored`, and everything else took about as much again. `python -m benchmarks.budget PRESET` now prints
that budget by kind of process. A profile by `perf` showed three costs that were not arithmetic:

- A facet worker spent under a tenth of its time adding and folding. The rest was Ray, TLS and the kernel.
- In a predict, 23 to 29% of a gridder's time was in the kernel, much of it creating and syncing a file for each chunk.
- Reading chunks in other threads cost switches between threads, and left each chunk cold in the processor's cache.

## What was changed

**Many predicted chunks share an object** of up to 16 MB, and are made in the buffer from which it is written.
Each chunk keeps its own checksum and is read as a range. A unit's receipt still names all its chunks or none.
The buffers now come from the heap that an idle gridder keeps faulted in, and not from a fresh mapping.

**Contributions pass through shared memory within a machine.** The options were:

| option | verdict |
|---|---|
| turn TLS off on loopback | It leaves Ray's copies, and weakens a port. |
| `process_vm_readv` | Many systems allow it only between a parent and its child. |
| a buffer that the callee owns | The callee would need to be told when the caller has finished, or has died. |
| **a buffer that the caller owns, opened through /proc** | Chosen. It costs one copy, needs no port, and is freed with its owner. |

Only the last was built. A buffer whose call goes unanswered is never used again, so a callee that wakes late can harm nothing.
Workers in different network namespaces count as apart, so that tests of slow links still slow the contributions.

**Chunks in the page cache are read by the thread that grids them.** A read with `RWF_NOWAIT` tells which they are, and any
others are read ahead as before. In one process, on a busy machine and with the two ways taking turns, this saved
1.4 ns of 20.6 on `wedge` and 5.5 of 36.7 on `cored`.

**An idle gridder also keeps 256 MiB for samples faulted in**, if its cap is 2 GiB or more. This was not measured by itself.

## Results

These are CPU nanoseconds for each visibility, before and after all four changes, with the same transform. Each is the
median of three runs, on 4 nodes of 2 cores of an AMD EPYC virtual machine, as the first pass of a new cluster. `cored` and `sparse` ran at the
same time on different cores. `wedge` had 2,896 pixels and 1e9 visibilities. Counts were checked, but not answers.

| | gridders, user | gridders, system | facet workers | the rest | seconds, and their range |
|---|---|---|---|---|---|
| `cored` invert | 50.6 to 43.1 | 4.5 to 3.4 | 8.1 to 5.3 | 5.2 to 3.9 | 4.95 (4.5 to 5.6) to 4.02 (3.8 to 5.1) |
| `cored` predict | 57.1 to 48.0 | 10.8 to 2.1 | 8.3 to 6.1 | 5.6 to 4.3 | 5.92 (5.2 to 6.0) to 4.52 (4.2 to 5.8) |
| `sparse` invert | 240 to 209 | 13.9 to 9.0 | 50 to 32 | 23 to 19 | 5.68 (5.5 to 7.6) to 4.78 (4.5 to 5.4) |
| `sparse` predict | 254 to 230 | 27.1 to 7.3 | 50 to 33 | 22 to 18 | 6.49 (6.4 to 6.8) to 5.25 (5.2 to 7.2) |
| `wedge` invert | 33.8 to 32.3 | 3.1 to 2.3 | 2.3 to 2.3 | 2.9 to 2.6 | 6.18 (5.6 to 6.2) to 5.67 (5.6 to 6.0) |
| `wedge` predict | 29.6 to 29.3 | 4.8 to 1.5 | 2.7 to 1.9 | 4.1 to 3.0 | 11.7 (5.4 to 17.7) to 5.6 (4.4 to 17.3) |

The host's speed drifted by a quarter between runs, and most ranges of seconds overlap. The fall in system time is the surest result.
The disk decided `wedge`'s predict: in the slowest runs, old and new, gridders were busy for 22% of the time.

## What remains

- On that processor the gridders' user time, which is mostly the transform, exceeds the targets by itself.
- A pass has 0.45 to 0.85 fixed seconds. Planning is 0.1 to 0.2 of them, and folding the facets about 0.2.
- Gridders are idle for 9 to 19% of a pass, at its start and its tail.
- An idle cluster of four nodes uses 0.37 of a core for pings, probes, Redis and Ray, measured on a busy machine.
- Most of a facet worker's time is still Ray's cost for each call.

## Wrong guesses

- I expected shared memory to remove most of a facet worker's time. It removed a third, because calls cost more than bytes.
- Pulling four times as much in each call saved a tenth of a facet worker's time on a snapshot, which was within the noise. It would also let
  one silent gridder hold all of a worker's credit, so it was dropped.
- A command's imports looked worth moving, but an invert already imports astropy while its run goes, and a predict needs it first.
