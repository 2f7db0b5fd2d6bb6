# Rows in single precision, and one sweep of the weights

All times are CPU nanoseconds a visibility on one core of a shared Intel Xeon (Emerald Rapids) VM. Other work ran on the same machine, and the same
binary varied by up to 70%. So old and new took turns, and only their ratios mean much.

## The problem

Once dense rays went through swept lattices, channels to steps was nearly as costly as the lattices and towers together. A profile of a small `wedge`
(1,448 pixels) through the service gave it 27% of a gridder's time, in both directions. The same profile showed:

- An invert summed every weight three times: for the tally, for the spread of the weights in frequency, and for the sum that divides the image.
- The density pass took 11 to 13 ns, or a third of an invert, and 8 to 14 ns of arithmetic alone on units of the true run. It walked each row twice, with a binary search for the end of every patch of 16 cells.

## Channels to steps

The old loop added each channel's 8 taps to memory, in double precision. The new one has no scatter. For an invert, half steps lie in the lanes, and each picks its channels
with a permutation, in as many rounds as the fullest has channels. For a predict, channels lie in the lanes and pick their half steps.

A prototype needed evenly spaced channels, since it worked out which channels a half step has. Here a table says so: one store for each channel, and a running maximum. That costs about
0.6 ns, and serves any channels with one piece of code. Where a half step has more than 12 channels (6 with AVX2), their moments are summed instead.

These are the medians of six turns of the loop alone, before and after. "After" includes the halving of the stored steps, which came with the lattices.

| channels, and steps for each | invert | predict | 3 terms, long rays | 3 terms, short rays |
|---|---|---|---|---|
| AVX-512: 2,000 and 0.45, as in the true run | 7.3 > 6.3 | 5.9 > 3.0 | 7.5 > 3.4 | 14.5 > 14.0 |
| 2,000 and 0.8 | 10.9 > 7.9 | 9.5 > 4.3 | 11.6 > 5.2 | 23.6 > 24.8 |
| 2,000 and 0.2 | 6.9 > 5.1 | 5.6 > 2.7 | 6.2 > 2.6 | 11.3 > 11.2 |
| 400 and 2.5 | 22.7 > 23.3 | 22.1 > 12.9 | 27.9 > 15.5 | 58.7 > 66.2 |
| 1,000 and 0.06 | 5.4 > 5.2 | 4.9 > 2.0 | 4.5 > 2.7 | 7.4 > 9.3 |
| 32 and 0.5 | 25.4 > 24.0 | 15.0 > 13.8 | 16.2 > 14.3 | 33.3 > 26.6 |
| AVX2: 2,000 and 0.45 | 13.4 > 10.1 | 9.7 > 5.8 | 11.7 > 5.4 | 26.5 > 25.3 |
| 2,000 and 0.8 | 17.7 > 12.0 | 15.5 > 7.7 | 17.5 > 8.3 | 40.4 > 49.7 |
| 400 and 2.5 | 36.3 > 36.5 | 32.5 > 24.6 | 38.7 > 26.9 | 90.8 > 128.5 |
| 1,000 and 0.06 | 7.9 > 8.1 | 6.5 > 3.3 | 6.8 > 3.1 | 12.8 > 15.8 |

So a predict is twice as fast, and an invert only 1.2 to 1.4 times. At 0.45 steps a channel, a half step has 1.1 channels on average and needs two rounds, so nearly half of the lanes are idle.

The roofline is 44 multiply-adds a channel and 132 a step, at 4.2e10 a second in single precision: 2.5 ns for the true run, and twice that with AVX2.
A predict is at four fifths of it, and an invert at two fifths.

### Accuracy

- **Rounded coefficients** made the kernel and filter err by 4.8e-8 and not 1.1e-8, always in the same way, which is what lets a bright source outside the field in. The filter is now
  rounded one tap at a time, and the rest fitted again. The kernel takes whichever of 1,000 scales rounding changes least. Together they err by 1.2e-8.
- **Rounding** adds 4e-8 to 5e-8 rms to a predicted source in the corner, in quadrature, beside the same code in double precision. The stored steps add 2.5e-8, so the two take a little more than
  [the budget](accuracy-budget.md#the-budget-for-single-precision) of 4e-8. The worst of 3e6 such samples was 4.0e-7 along rays and 3.8e-7 through lattices, where before single precision it was 2.2e-7 and 3.0e-7.
- **Range.** A row is spread as it is, and its largest product noted. If that is beyond 2^-60 to 2^60, the row is done again with a scale, by a scalar loop.
- **Many equal channels** would add up their rounding, so runs of 8 vectors are added in double precision.
- **An image's estimated error** has a new random term for this rounding, which decides with the rest whether it is made again.

### What failed

- **A model's terms, filtered apart, in single precision.** With seven terms of equal size the error was 5.3e-7 to 6.7e-7, since their sum cancels. Short rays, whose terms must be
  filtered apart, therefore stay in double precision, and are up to 40% slower than before.
- **The same code in double precision is no gain.** An invert took 11.4 ns against 7.4. Only plans for 3e-7 to 9e-7 use it, so the old loop was not kept for them.
- **Moments in double precision**, for crowded rows, took 11.2 ns with AVX2 against the old 7.0.
- **Whole steps in the lanes**, and taps worked out once for each channel and then picked, were counted and not built. Each would save a tenth at one spacing and lose as much at another.

## The weights

One native sweep now sums a chunk's weights by channel, and all three sums come from that. The tally must have the very bits that ingest stored, and earlier releases
summed in NumPy's order. But no sum of single-precision numbers in double precision is rounded at all while it is under 2^28 times the least of them. The sweep finds that least, and NumPy sums again only if the test fails.

The density takes 512 samples at a time, of however many rows, finds their cells in vectors, and adds them in eight interleaved streams. Patches are made as they are met.

| one turn of each, the best of three | the three sums, before (two of them) > after | density, before > after |
|---|---|---|
| three units of the true run | 1.4 to 3.2 > 0.5 to 0.8 | 8.2 to 14.4 > 2.5 to 3.7 |
| `cored` | 1.4 > 0.8 | 7.0 > 2.9 |
| 4 channels | 8.5 > 7.5 | 83 > 14 |

The first version looked up and made patches inside the loop that adds. The compiler hoisted its rare conditions, which made 22 instructions a sample, and it took 5 ns.

## Whole passes

These are seconds from submit to complete on 4 cores, with 111f88ec and the new code in turn on two warm clusters. The new code has the swept lattices too.
The observations were stored and cached, and are small, so fixed costs weigh more than in the real presets. The machine was overloaded throughout.

| | 111f88ec | now | times as fast, by the medians | the aim |
|---|---|---|---|---|
| `wedge` at 1,200 pixels, invert | 2.12, 2.45, 1.85 | 2.01, 1.72, 1.65 | 1.2 | 1.6 |
| predict | 2.11, 2.19, 2.51 | 2.13, 1.66, 1.80 | 1.2 | 1.6 |
| its density pass, streaming only | 0.70 | 0.39, 0.37 | 1.8 | |
| `standin` at 2,048 pixels and 4 dumps, invert | 2.30, 2.28, 2.92 | 2.27, 2.95, 2.71 | 0.85 | 1.3 |
| predict | 2.06, 1.89, 2.31 | 1.81, 2.26, 2.40 | 0.9 | 1.3 |

**Both aims were missed.** The differences for `standin` are within the noise, and it is mostly towers. The density is 22 to 24% of the weighted invert that follows it, where it was 34%.
A first try on clusters that had just started gave 3.2 and 4.3 s for 111f88ec's invert of `wedge` at 1,448 pixels, against 5.8 and 3.9, and 4.4 and 2.9 s for its predict, against 5.0 and 4.2. That was not traced.

Outside the service, with both running at once, the rows' stage was faster or the same in `standin`, `cored`, a snapshot, and with 4 visibilities a pixel. All the units of that last shape took 147 / 141 ns against 149 / 143.
Rows of 4 or 32 channels hardly use rays, and were the same within the noise.

`python -m benchmarks.fuzz --first 7700000` found no miss in 3,000 cases. Its worst error was 0.44 of the accuracy, and 0.37 for a predicted source in the corner.

### What is left

These are shares of a gridder's samples in a Briggs run of the small `wedge`, density included. None was changed.

| | share | what might be done |
|---|---|---|
| copying chunks from the page cache, and their checksums | 15% | Check each piece while it is still in the second-level cache. |
| imaging weights | 6% | Find cells as the density now does. With 4 channels they take 30 ns. |
| a unit's geometry, in NumPy | 6% | `trace_rays` takes 150 ns a row, and the survey of rays 170. |

A predicted byte is hashed five times and read back twice on its way to a folder. Those checks each close a fault, so they stay. A predict waited for its disk for at most 1% of these passes, though it had to pack its chunks.
