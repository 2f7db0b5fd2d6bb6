# Regrouping an archive's chunks

## The problem

An archive pushes rows in the order of time and baseline, so each of its chunks spans the uv plane.
Ingest from files sorts each dump on the client ([input in time order](time-order.md)), but an archive
knows nothing of that, and one dump of `karoo` is 384 GB. The API cannot sort it either: it sees one
request of 64 MB at a time, and holds no state. So whatever the service does, it does after the data
are safe, from store to store.

## The designs

All three were built, and all three are kept (aa1b412, f4e60ec, f24d522).

1. **As pushed.** Nothing is rewritten. Chunks too wide for a gridder are [cut into parts](stored-form.md),
   and each unit reads the whole of every chunk that it has a part of.
2. **Load by load.** A gridder sorts as many consecutive chunks as it can hold, up to 1 GiB, and passes
   read the result as ranges. For `standin` that is one or two dumps, and for `karoo` a 360th of one.
3. **A shuffle across dumps.** Each load is scattered to buckets, which are ranges of ingest's own sort
   key, chosen from a sample of rows. Each bucket is gathered from up to 1,024 loads, and sorted.

### Bytes for each visibility

Measured on stored data. `standin` has one weight a row and `wedge` one a sample.

| `standin` / `wedge` | as pushed | load by load | shuffle |
|---|---|---|---|
| the form that passes read | 8.03 / 12.05 | 8.26 / 12.24 | 8.20 / 12.24 |
| scratch | 0 | 0.01 / 0.00 | 8.20 / 12.11 |
| moved once, read and written | 0 | 16.3 / 24.3 | 32.6 / 48.5 |
| stored at the peak, with the original | 8.0 / 12.1 | 16.3 / 24.3 | 24.4 / 36.4 |

Ingest's own order stores 8.20 and 12.24. In one process, with loads of 256 MB, scattering took 17 to 24
CPU nanoseconds a visibility and gathering 26 to 27. The peak memory was 2.4 loads above the process's
own, and the plan allows 3. On eight gridders that shared one disk, with loads of 50 MB, the shuffle took
107 to 200 ns of their time and the sort 46 to 96 (once 438, at a load average over 100). Much of that
is presumably spent waiting for durable writes.

### The planner's estimates, at full size

`python -m benchmarks.regrouped_plan`, for whole rows on 4 GiB gridders. Each cell has the mean width of
a chunk in pixels of the grid, the nanoseconds a visibility of a pass, and the exchange as a share of the input.

| | ingest's own order | load by load | shuffle |
|---|---|---|---|
| `standin` | 277; 45.8; 17.7% | 616; 52.6; 20.8% | 202; 44.4; 16.6% |
| `wedge` | 74; 15.3; 0.8% | 80; 15.9; 0.9% | 74; 15.2; 0.8% |
| `karoo`, 16 dumps | 934; 62.5; 62% | 2,195; not planned | 898; 66.4; 62% |
| its chunks | 756,000 of 8.1 MB | 11,268,000 of 0.5 MB | 670,000 of 9.2 MB |

Sixteen dumps are a hundredth of the true run, which is why the exchange is so large a share. Load by
load, the true run would have 1.1e9 chunks. With 32 dumps the planner had not finished in six minutes.

### Passes over stored data

`python -m benchmarks.regrouping`, on 8 cores with 2 GiB gridders, from the page cache. The data are
small, since four forms had to fit on a shared disk, and the machine was busy. Every image was within 6e-8.
Seconds to invert, the median and range, and then the megabytes exchanged:

| 4 dumps | ingest's own order | as pushed | load by load | shuffle |
|---|---|---|---|---|
| `standin`, 2,048 pixels, few channels | 2.66 (2.20 to 2.82); 292 | 6.98 (5.68 to 10.19); 1,750 | 4.18 (3.41 to 5.11); 716 | 2.54 (2.24 to 3.59); 293 |
| `wedge`, whole rows | 1.81 (1.74 to 2.32); 84 | 2.07 (1.91 to 2.83); 333 | 1.94 (1.67 to 2.18); 111 | 2.06 (1.82 to 2.35); 84 |
| `standin`, 8,192 pixels, whole rows | 9.13 (6.76 to 10.68); 2,372 | 21.7 (18.3 to 22.9); 9,782 | 8.04 (7.82 to 8.67); 3,538 | 6.52 (5.94 to 8.87); 2,372 |

In the first two lines the forms took turns for five rounds. `wedge`'s times differ by less than the noise.
The last line is three passes over each form in turn, and its 32 pushed chunks were cut into 172 parts.
Measured in that way, the shuffled copy had seemed 25 to 50% slower than ingest's order in three
smaller cases. Those passes began with a cold page cache, while the scratch was being deleted.
With turns, the gridders' time on `standin` was 16.8 s for the one and 16.9 s for the other.

## The choice

**The shuffle is the default.** It gives chunks as good as ingest's at any size, and it costs about as
much as two or three passes. Sorting load by load halves that, and is used when one load holds
everything or the store lacks room. Using the chunks as pushed wins for a single pass over a small observation.

**The result is a new observation, and has to be asked for.** We considered regrouping by itself at
sealing, and letting runs use the copy under the old name. Then a manifest would not equal what ingest
accepted, since the copy has other chunks. And a pushed chunk's prediction would have to be put together
from thousands of the copy's, or else chunk numbers would change their meaning between two runs. With
two names each number keeps one meaning, and the original can be deleted like any observation.

**The proof.** Counts alone would not show a sample that had moved to another row, and users may delete
the original. So the first step sums a 64-bit hash of each sample's value, weight and coordinates, the
last does the same over the bytes that it stores, and the copy is sealed only if they agree. That costs
about 4 ns a visibility in all.

**Lost scratch is made again.** Scattering is deterministic, and its keys are digests of their bytes. A
gridder that finds a scattered object missing or damaged scatters that load again itself, and goes on.

**Faults.** `python -m tests.simulation.regrouping --seed 2 --faults 6000` completed 408 regroupings and
cancelled 169, compared every sample of 424 sealed copies, and found no violation.

## Wrong guesses

- Buckets were at first for one sub-band each. But gridders join a row's neighbouring sub-bands into one
  ray, so sub-bands of few channels now share their buckets, and come out next to each other.
- Joining chunks of a few channels row by row would have meant sorting every row of every chunk. It is
  enough to order the chunks so that those with the same rows come together, which their footprints show.
- The copy's id depended only on the run's id. Two different requests that raced with one id would have
  shared a folder, and the loser's cleaning up could have deleted the winner's copy.

## Not done

- Everything is scattered before anything is gathered, so the scratch is as large as the observation.
  Doing a few blocks at a time would bound it at some terabytes.
- The true run would have 1.5 million units, each with a receipt in the catalog, which the coordinator
  reads in one request at the end of a step. That has not been tried, nor has regrouping on separate machines.

## What it costs, in short

Chunks are read in **loads** of up to 1 GiB. Each is scattered to regions of the uv plane, which are
then gathered and sorted. With `--no-shuffle`, each load is sorted by itself.

| for each byte pushed | `--no-shuffle` | the default |
|---|---|---|
| written to the store | 1 | 2 |
| stored at most, with the original | 2 | 3 |
| rows sorted together | those of 1 GiB | those of 1 TiB |

Use `--no-shuffle` only when the store lacks room and a dump is not much larger than a load, which
rules out 2,000 antennas. Either way, a quota needs room for twice the observation until the run ends.
[The journal](regrouping.md) has the measurements.

Loads depend on the gridders' memory, so two clusters may cut their copies differently. Their images
agree, but their [outliers](../docs/calibration.md#outliers) need not. Chunks of a few channels are joined only
if they have the same rows and consecutive channels. Others are slower to grid.
