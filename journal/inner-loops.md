# The inner loops, and a ninth tap along w

## The problem

After [gridding along rays](rays.md), the service still missed most of its aims against ducc0 on a processor with
AVX2, and the gridders' own arithmetic was the main cause. Meeting them all needed a transform 1.7 to 2 times as fast.
**This work gave 1.1 to 1.2 times, and 1.4 with four channels.** The rest of this entry says where the time is, and why
the larger ideas did not pay.

Figures are CPU nanoseconds for each visibility, invert / predict, without the store or the network, as
`python -m benchmarks.stages` gives them. Every unit of a plan for 8 gridders was run. The old code and the new ran at the same time
on neighbouring cores of a crowded Zen 5 machine, once each. Like runs at different times differ by 20%, so compare only within a row.

| | AVX2, before | after (27f8e87) | AVX-512, before | after |
|---|---|---|---|---|
| `wedge` | 20.5 / 16.2 | 17.0 / 14.3 | 12.6 / 11.3 | 12.2 / 10.2 |
| `standin` | 54.0 / 50.9 | 46.8 / 41.7 | 40.5 / 34.6 | 36.6 / 30.4 |
| `cored` | 30.2 / 27.0 | 26.6 / 24.6 | 22.2 / 18.4 | 21.1 / 18.1 |
| `wide` | 407 / 388 | 339 / 317 | not run | not run |
| 4 visibilities a pixel | 149 / 129 | 129 / 115 | 113 / 96 | 102 / 89 |
| a snapshot | 52.8 / 43.4 | 47.7 / 39.7 | 39.9 / 31.4 | 35.9 / 29.3 |
| 4 channels | 284 / 292 | 207 / 212 | 204 / 186 | 176 / 149 |
| 32 channels | 213 / 194 | 185 / 179 | not run | not run |

## Each stage beside its limit

One core of that machine does 7.0e9 vector multiply-adds a second, and as many vector loads. A read from memory takes 150 ns, and
the third-level cache, which 32 cores share, helped only up to 2 MB. A limit is the stage's multiply-adds with AVX2, divided by that rate.
The three stages of a tower are divided by a profile of four units.

| stage | multiply-adds | shape | limit | now |
|---|---|---|---|---|
| rows to rays | 10 a visibility, and 38 a step | `wedge` | 4.3 | 8.6 / 7.2 |
| merging into lattices | 32 a step | `wedge` | 2.3 | 4.7 / 3.5 |
| spreading steps over planes | 76 a step | `standin` | 6.0 | 10.5 |
| planes to columns | 85 for 8 planes of one vector | `standin` | not counted | 8 |
| FFTs, and the sum over layers | 8 for each of 7.9 points | `standin` | 7.9, as timed in the cache | 16 |
| single channels, with their towers | 460 a sample | 4 channels | 66, without the towers | 170 / 175 |

So every stage is within about twice its limit, and none is more than a third of `standin`. AVX-512 has twice the arithmetic and
is only 1.3 times as fast, so about half of what is left is waiting for memory. In `wide` and with 4 visibilities a pixel, FFTs are over half the time.

## What was changed

| commit | change | why |
|---|---|---|
| b1569a8 | Planes go to columns by a banded product, two rows by four cells at a time. | A quarter of the full matrix was zeros, and every product needed its own load. |
| b1569a8 | Taps along w are cubics on 32 pieces. | They take 6 multiply-adds for each step in place of 18. |
| cfcbf45 | Every butterfly fetches a piece of what the next FFT will need. | Columns were read from memory only when wanted. The two passes that touch them now take half as long. |
| cfcbf45 | The rows' filter keeps eight sums, and merging is a matrix product on precomputed weights. | With AVX2 each had too few sums to hide an addition's latency, or a load for every product. |
| 5ab49c0 | Single samples are fetched 96 runs before their turn. | Half of their degridding was a wait for the next sample's row. |
| 5ab49c0 | The planner may choose nine taps along w. | See below. |
| 635e521 | The planner's costs are fitted again, with AVX2. | Folds were priced at six times their arithmetic, and twice their cost with fresh pages. |

The fit was to 138 units of 35 plans, with an rms error of 15%. Four terms were then moved by hand, in two pairs that the fit can hardly tell apart,
because whole plans showed that it overpriced large towers and underpriced taps. `python -m benchmarks.true_plan` gives an exchange of 2.3%.

### Nine taps

The cost of a tower's FFTs is in proportion to its layers. A slab's eight layers already straddle five vectors of AVX2 half the time,
and nine always take five, so a ninth tap costs a tenth more spreading. It still fits in two groups of eight layers, and a tenth tap would not.

| taps | the oversampling for an error of 7e-8 | for 1.3e-7 |
|---|---|---|
| 8 | 2.0 | 1.875 |
| 9 | 1.69 | 1.5625 |

The kernel along w now has 0.305 of [the error budget](accuracy-budget.md) where it had 0.165, since condensing no longer needs its share.
Together that is 22% fewer layers. The worst case of the accuracy table rose from 2.3e-7 to 2.8e-7, or 2.9e-7 with nine taps forced.
A random search of 735 corner sources, over every kernel, method and instruction set, found at worst 0.37 of the accuracy that was asked for,
and 2.7e-7 among the 312 that asked for 1e-6.

| with AVX2 | 8 taps | 9 taps |
|---|---|---|
| 4 visibilities a pixel | 122 / 108 | 111 / 100 |
| `cored` | 24.4 / 22.3 | 24.8 / 22.5 |
| a snapshot | 37.6 / 32.0 | 43.5 / 36.1 |

One dump is a thin sheet, which a wider kernel only thickens. So both stay, and the planner chooses. It took the better of the two in these three.

## Weights and gains

The aim was that Briggs weights and gains add at most 15%. The third column of `benchmarks.stages` measures that, with one gain for each row.
It leaves out looking the gains up, reading tiles of density, and chains of gains that vary along a row.

On `wedge` they added 20%, because each chunk walked the weight grid twice: once to find its tiles, and once to use them. It now assumes
that they are cached, and walks again only if one was not (db78fce). They then added 6% on `wedge`, 6% on `cored` and 10% with four channels.
On `standin` it was already 4%.

## A residual pass with a spectrum

The aim was that 4 terms and 8 sub-bands cost at most 2.5 times a flat pass over `wedge`. `python -m benchmarks.spectral_pass wedge`, with AVX2:

| | units | rows and rays | merging | towers | all | times a flat pass |
|---|---|---|---|---|---|---|
| each term filtered by itself | 97 | 34.2 | 21.7 | 25.5 | 92 | 3.19 |
| terms summed at each step, and a chunk charged only for the sub-bands that it can reach | 81 | 24.1 | 22.8 | 24.2 | 83 | 2.66 |
| sub-bands charged for their geometry, but not again for coordinates (27f8e87) | 52 | 23.0 | 20.9 | 19.4 | 74 | **2.39** |

This is the transform alone, in single runs. The facets' eight planes and the exchange are not in it, nor is the reading that both passes share.

A polynomial times a ray's values has the same bandwidth as the values, so the terms can be summed first and filtered once. But the filter is
exact only to 1e-8, and the slope of its error is 3e-6 at the edge of its band. So a ray takes this way only if it has 50 steps for each power between the
reference frequency and the farthest channel, which bounds the added error at 1.5e-7. In a test of the worst case the whole error was 2.2e-7.

Larger units matter because a lattice has a margin of 28 nodes however few rays it holds. Four real units, shuffled ones among them, used at most 42% of the new bound
on their rows' memory. Taking four terms from their lattices is inherent, since each row scales them differently.

## Tried, and not kept

| | result |
|---|---|
| Eight taps across, for 4 channels and for `cored` | 267 / 263 against 237 / 246, and no better on `cored`. The larger grid costs what the taps save. |
| Rays for rows of up to 5 or 8 steps a channel, in place of 3 | 168 / 158 and 199 / 180 against 159 / 156, with 32 channels. |
| Steps rounded up to an eighth for each cell | 3% fewer steps, and the same time. |
| Bands of 512 or 1,024 rays, or of 64 or 2,048 cells | Within the noise. |
| Ten independent sums in the gathering of a step | Nothing. It is bound by loads. |
| Turning a ray's steps without a chain of products | 5% of one stage in one direction, for a longer class. |
| Moving half of a butterfly's additions to the multipliers | Nothing, in the cache. |
| 512 MiB for samples in a short pass | `standin` 43.1 / 38.9 against 46.6 / 42.1. Faulting those pages in would cost 1.5 to 3 of the 3.4 saved, so it was left. A long pass gets more anyway. |
| Other settings of the cutter | They moved the count of FFT points by 3 to 6%, either way. |

## Weighed, and not built

These are calculations, and were not run.

- **Single precision** is the only way to double the arithmetic. Even for the planes alone, with the gentlest kernel, the worst of 1e7 samples from a corner source would err by about 6e-7.
- **A tower within a tower.** A subgrid's margin for the w-term's smear makes its FFTs 1.7 times as large as its cells need. Summing 24 layers on a smaller
  grid first needs a margin of its own for the interpolation, and would save a tenth at most.
- **Fewer layers after the first FFT.** One row of the image spans half the range of n, so it needs half the layers. The filter that drops them costs what it saves.
- **Planes as columns.** An FFT straight from the planes would need no spreading along u, and 1.55 times the columns. On `standin` the two are equal.
- **Twelve taps across**, at an oversampling of 1.33, would save 9% with 4 visibilities a pixel, 4% on `wide` and nothing on `standin`, and magnify rounding forty times more.
- **Units that do not overlap.** One unit of all the data would transform 1.4 to 1.7 times fewer cells on the sparse shapes, by a count of real towers. That is the largest loss
  that remains. It needs chunks at the rim to be cut along the towers' edges, and so read more than once.

## Wrong guesses

- That a processor of this machine was half a core. My first test of its speed kept its sums in memory. That made arithmetic look like the limit, when waiting was.
- That the banded product would be faster at once. It was a quarter slower, because columns had an odd length and four cells straddled three lines of the cache.
- That a call which only fetches ahead does anything. GCC finds that it has no effect, and drops it unless it is inlined.
- That the window's width and the smear might add in quadrature, and save 18 cells of margin. In one dimension that erred by 1e-3. Their plain sum is needed.
- That the gains of single stages would add up to 1.5 times. They were measured on a few units at different times, on a machine whose speed drifted.

## What it costs elsewhere

The worst error is a fifth larger. Plans and checkpoints of the earlier layout are refused, with advice to submit the run again. The planner weighs three kernels in place of two.
