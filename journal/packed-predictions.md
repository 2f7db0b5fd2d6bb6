# Packing predicted visibilities

## The problem

A predict computes a visibility in about 25 ns, and then writes 8 bytes. Into Ceph with three copies, on separate machines, those
cost 16 CPU seconds a GB, which is 130 ns, and 16 bytes cross the network. So the store is five sixths of a predict.

## The options

| form | bytes a visibility | against |
|---|---|---|
| plain, in three copies | 8, and 16 over the network | |
| plain, in two copies, since a predict can be repeated | 8, and 8 over the network | a complete run is promised to be durable, and nothing would repeat it |
| plain, in a second pool with a 4+2 code | 8, and 10 over the network | it needs seven machines, and reads at half the rate ([Ceph](ceph.md)) |
| 24-bit integers with a scale for each row | 6 | it saves only a quarter |
| the transform's own nodes along each ray | about a third of 8, by an earlier estimate | a reader would need the run's layout, the rows' coordinates and the native resampler, and every change to the transform would change a stored format |
| **each row's coefficients in a Slepian basis** | 3.1 to 4.4 | 12 to 17 ns to pack, 5 to 8 ns to unpack, and a larger error |

Only the first and the last were built. Both of the last two rest on one fact: a model lies within its image, so a row's visibilities
change only so fast from channel to channel. The last uses it after the transform, and knows nothing of it.

The bandwidth comes from the geometry, for a source in a corner, and not from the data. A basis fitted to the data would be far smaller
for a model of a few points, which is what our largest benchmarks use, and would have flattered them.

Each chunk is unpacked and compared with the original before it is written. One that differs by more than 0.4 of the run's accuracy,
in the L2 norm or at its peak, is written plain. So uneven channels, samples off the grid and steep spectra cost bytes, and never accuracy.
A chunk that would keep over 70% of its size is not tried, which leaves out long baselines and data with few channels.

`python -m benchmarks.packing PRESET --sources N --chunks 30`, on one core of a busy machine:

| | sources | bytes a visibility | ns to pack, with the comparison | to unpack | chunks left plain | worst error of a chunk |
|---|---|---|---|---|---|---|
| `karoo` | 12 | 3.3 | 15 | 7.2 | 2 of 30 | 1.1e-7 |
| | 1, in a corner | 3.1 | 17 | 8.2 | 1 | 3.1e-7 |
| `wedge` | 12 | 3.8 | 12 | 6.1 | 5 | 1.0e-7 |
| | 1 | 3.5 | 14 | 6.7 | 3 | 2.1e-7 |
| `standin` | 12 | 4.4 | 13 | 5.3 | 10 | 1.0e-7 |
| | 1 | 4.1 | 12 | 5.1 | 8 | 2.9e-7 |

Writing to a local folder costs 1 ns a visibility, so at first a directory store was never packed. It now is [while its disk is behind](packing-for-a-disk.md).

## What went wrong

The first tolerance was a fixed 1.5e-7, which suits the finest accuracy that a user may ask for. Every chunk of a lone source then
failed it, from the rounding of single-precision coefficients alone. The operation now carries the run's accuracy.

Two machines with different linear algebra libraries may unpack a sample differently in its last bit.

## On separate machines

Ceph with three copies, from submit to complete. The plain runs are of the same code with packing switched off, and came second.

| | packed, s | plain, s | error, packed and plain |
|---|---|---|---|
| `wedge`, 86 GB, on 63 machines of 4 cores | 17.0 | 26.6 | 1.1e-7, 5.9e-8 |
| half of `standin`, 8.2 GB, on five of 8 | 19.4 | 30.1 | 9.2e-8, 5.8e-8 |

Two more plain runs on the five took 23.8 and 28.9 s, so single runs differ by a quarter. Another packed run on the 63 took 27.6 s, while
files were being copied to all the machines, and only its counts were checked.

## Rounding

Five machines were still [limited by their network](writing-to-a-busy-store.md), and a third of `standin`'s chunks were left plain. A coefficient had 32 bits, although the
last ten or so of each row are tiny, and the accuracy needs only about 23 bits of the largest.

| option | verdict |
|---|---|
| 24 bits for every number | it saves a quarter, and nothing more on small coefficients. Not built |
| a general compressor | the low bits of a float are noise to it. Not built |
| a library for lossy floats, such as ZFP or SZ | these predict a value from smooth neighbours, which the basis has already done, and the rounding must come before our comparison. Not built |
| **one step for the whole chunk, and each 64 numbers in as few bits as their largest needs** | chosen |

The step is a power of two, so a rounded coefficient is still exactly a float, and the comparison sees what a reader will get. A chunk that fails it is tried with a finer step, and then without a basis.
Without one the error is at most 0.71 of a step, whatever the data, so no comparison is needed, and a quarter of the bytes still go.

The same benchmark, with the native loops, on a busy machine:

| | sources | bytes a visibility, before | now | ns to pack | to unpack | worst error of a chunk |
|---|---|---|---|---|---|---|
| `karoo` | 12 | 3.3 | 2.6 | 8.1 | 4.7 | 1.1e-7 |
| | 1, in a corner | 3.1 | 1.8 | 5.5 | 3.2 | 3.9e-7 |
| `wedge` | 12 | 3.8 | 2.5 | 6.3 | 4.1 | 1.1e-7 |
| | 1 | 3.5 | 2.3 | 5.6 | 3.7 | 2.6e-7 |
| `standin` | 12 | 4.4 | 2.9 | 7.5 | 4.9 | 1.1e-7 |
| | 1 | 4.1 | 2.4 | 6.5 | 4.1 | 3.6e-7 |

No chunk was left plain. The error of a whole predict on the five machines rose from 8.0e-8 to 9.2e-8. **The size now depends on the model**, which it did not before, so one source
flatters it. Our runs on separate machines have points in every facet, which are like the twelve.

## What is stored, in short

With Ceph or S3, a predict stores each row's coefficients in a band-limited basis, rounded to the bits that its accuracy needs. They take 2 to 3 bytes a visibility in place of 8.
Each chunk is checked to agree to 0.4 of the run's accuracy, and otherwise is only rounded, to about 6 bytes.
A predict into a folder does the same while its disk is behind, so two such predicts may differ by about 1e-7.
Readers get ordinary visibilities, and quotas count 8 bytes.
