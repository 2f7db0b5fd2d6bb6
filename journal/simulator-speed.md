# Generating visibilities faster than they are gridded

A streamed run generates each chunk on the core that grids it, so generating is pure overhead.
The aim was 150 million visibilities/s on one core, in NumPy and BLAS alone. **It was missed:**
whole `karoo` chunks come at 105 M/s on a lightly loaded machine, and 55 to 90 on a busy one.
The machine was shared, and the same code varied by a factor of two from minute to minute.

## The sum over sources

256 channels, 8 sources, one core, best of three:

| method | M/s | rms error |
|---|---|---|
| a sine and cosine for each sample and source | 7 | 2.5e-8 |
| a running product along the channels | 23 | 2.5e-8 |
| channel = 16 a + b, then [16 x S] @ [S x 16] for each row, complex128 | 134 | 2.5e-8 |
| the same, with the product in complex64 | 152 | 6.9e-8 |

Complex128 was kept: 13% was not worth errors above a single rounding. On 100 rows of `karoo` the
direct sum of the generated values is within 8e-11 of the closed form.

Nanoseconds for each visibility: the product 3.2, the powers 1.4, first phasors 0.8, touching the
output 0.8, rounding into it 0.6, uvw 0.25.

- The parts added up to 7 ns, but the first version took 8 to 13. Reusing the scratch arrays of each
  batch raised the median of an interleaved comparison from 51 to 72 M/s.
- Wrong guess: OpenBLAS's small real kernel does the product in 1.3 ns instead of 3.2, so writing the
  complex product as a real one looked like a large gain. Transposing the operand ate it: 84
  against 75 M/s with AVX-512 kernels, and 96 against 104 with AVX2 ones. In float32: 64 against 58.
- Drawing normal deviates runs at 48 M samples/s, slower than everything else together. Hence the pool.
- With noise, `standin` comes at 62 M/s, and `cored` and `wide` at 35. Those are stored, not streamed.

Gaussians ride on the same product, by making the envelope log-linear within a channel block. That
costs exactness (1e-3), which no check needs: invert is judged on whatever data it is given.

## Chunks of an observation that cannot be sorted

Sorting `standin`'s 1.3e6 rows takes under a second and 165 MB; the true run has 3e9. So `karoo`
sorts its baselines once, into patches of 1,750 grid cells, and a chunk is a bundle of them over a few
dumps. At 1,560 dumps a process is ready in 1.3 s and 76 MB. There are 1.6e7 chunks, the widest
2,445 cells, and their footprints take 19 s and a peak of 0.9 GB, from convex hulls. At 16 dumps: 1 s.

Every node must cut the same chunks. `argpartition` leaves the order of ties unspecified, and NumPy
picks its code by instruction set, so two nodes could have disagreed on one baseline, far below 1e-6
and with equal counts. Ties now go by row order. This was found by reading, not seen to happen.

## The array

The density ratio is solved for, by bisection on the antennas' radial power law. Over 20 seeds
`standin` and `karoo` gave 49.8 to 50.2, `wide` 50.0 to 52.5, and `cored` 15,000.

## The reference on large inputs

The first version made each sample a row of its own, so that any chunks could share a call of ducc0.
That took 181 ns a sample on one thread, and doubled ducc0's time (3.4 s against 1.7 s for 4.6e6
samples). Invert now gathers chunks by band. Predict still flattens, because it is mostly asked for
a few chunks of many bands, where FFTs dominate. Invert pays for that in small cases: 3.2e7 samples in
seven bands at 2,048 pixels went from 23 s and 3.4 GB to 32 s and 0.85 GB (four threads, single runs).

The closed form takes 57 µs a row for 8 sources and 256 pixels: half a core-hour for 16 dumps of `karoo`.

## The presets in detail, at 111f88ec

- `demo` shows a radio galaxy, a supernova shell and a spiral over a field of points.
- The others have points on all four corners and on the seams of 2 x 2 to 8 x 8 facets, and one
  Gaussian. `karoo` and `wedge` have one more point in place of the Gaussian, and no noise.
- `cored` has 70% of its antennas in a core, a weight for every sample, and 10% flagged: whole rows,
  whole channels and scattered samples. Flagged samples hold 1,000 Jy of interference.
- `karoo` and `wedge` have such weights and flags too, with two flagged bands in place of single channels.
  Outside those bands a row's weights repeat every eight channels, which gives their images a closed form.
- `wedge` is a slice of the true run that can be stored: the rows within about two degrees of one
  direction, 29° from the u axis. Its channels are as many cells apart as `karoo`'s, and it would have
  11,600 visibilities a pixel if it filled the plane, give or take 20% with the seed. Setting `size` alone
  scales its channels and dumps to keep both.
- `wide` is seen at 150 MHz, below 25° of elevation, and max|w| exceeds max|u|.

**Density ratio** is samples per unit of uv area within R/32 of the origin, over the same between
R/2 and R, where R is the longest baseline in wavelengths. It is measured on up to 131,072 rows.
**w depth** is max|w| x max|n - 1|. The array's concentration and the pixel scale are solved for
these figures, so they hold for any seed.

The chunks are exactly those that [ingest would cut](../docs/planning.md) from `dumps()`,
and a chunk's `rows` are its row numbers there. Nothing is sorted across blocks of dumps.

To number its chunks, a process sorts each dump once, in about 0.06 s for a dump of `karoo`. After that it
looks up a chunk's rows among the few baselines near its cell, and generates a visibility of `karoo`, with its
weight, in about 6 ns. Finding the footprints for a plan takes about 0.25 s a dump, so for hundreds of
dumps use `benchmarks.true_plan`, which shares that work among the cores.

## Its accuracy and its noise

- The presets for the transform have flat spectra and no beam. Their points are exact to one complex64 rounding. Gaussians agree with `model()` to about 1e-3 (1e-2 in
  very wide fields), and real skies are summed to about 1e-5. So judge a predict against the reference, never against simulated data.
- Noise comes from a seeded pool of half a million values, which each row reads from an offset of its
  own, and weights from 256 seeded spectra. Rows therefore share both, at unrelated places in uvw.

## The shapes of the errors and of the skies

| option | meaning |
|---|---|
| `windows` | spectral windows, with gaps between them. Their lengths and channel widths differ, and every other one descends |
| `scans` | if there are several, gaps take 40% of the time |
| `circular` | 1 writes a Measurement Set with circular feeds |
| `delay` | rms nanoseconds of each antenna's clock, which drifts over about an hour |
| `ripple` | the amplitude of a standing wave in each antenna's bandpass, with 3 to 8 cycles across the band |
| `feed_phase` | rms degrees between an antenna's two feeds. No single gain can undo its effect on Stokes I |
| `interference` | the share of samples that hold 4 to 100 times the noise, and no flag. A tenth of them fill whole rows |
| `dead` | antennas that record only noise, and are not flagged |

| option | meaning |
|---|---|
| `sources`, `extended` | faint points, and sources up to two beams wide. Their numbers go as flux to the power -0.9. With a beam, points also lie up to a quarter beyond the image's edge |
| `bright` | sources that fall from the brightest by steps of 0.45. Every other one is near the beam's half power |
| `outside` | sources outside the image, within twice its half-width. The first has 5% of the brightest's apparent flux |
| `diffuse` | patches that are 14 to 38 pixels wide, and 8 to 30 times the noise |
| `spectra` | a factor on every index (-0.7 ± 0.35) and curvature (-0.1 ± 0.15); 0 makes them flat |
