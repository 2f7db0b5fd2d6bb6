# One sweep over a chunk, and neighbourhoods that grow

**The problem.** On the true run's chunks, a residual pass that also solves, with 10 directions, spent 230 to 380 ns a visibility around the transform. That was two thirds of the pass.
A profile showed two causes. Each direction made several arrays of every sample. And a chunk was cut into 27 neighbourhoods on average, and up to 127, each of which paid for some hundreds of calls to NumPy and for 8,192 samples of noise.

All times are CPU time on a busy machine with AVX-512, where the same code varied by a third from minute to minute. Visibilities and weights are noise. The chain has a bandpass, 8 directions of two points inside the image, and 2 of one point outside.
`python -m benchmarks.sweep karoo --set dumps=1564` repeats the measurement on random chunks.

## What each change gained

These are three runs each, in turn, on 4 chunks from each of 8 units of the true plan. They count gains, directions, outliers, the solver's sums and the noise.

| | ns a visibility |
|---|---|
| 111f88ec | 329, 314, 232 |
| before these changes | 352, 376, 348 |
| only the larger neighbourhoods | 133, 158, 166 |
| only the sweep | 211, 178, 241 |
| both | 56, 46, 60 |
| and blocks of 2^20 samples, not 2^17 | 39, 34, 44 |
| the same with AVX2 | 50, 46, 66 |
| and noise from an eighth of the neighbourhoods, run later | 41, 43, 45; the noise took 1, where it had taken 5 or 6 |

## The whole pass

This adds the transform with 3 terms, and Briggs weights, but no store, network or facets. Both versions ran the same units of today's plan, which favours 111f88ec, whose own plan has smaller ones.
The transform had its own gains on the same day. Each line is one pair of runs: the first of a unit in turn, and the second side by side, with the newest transform.

| unit | 111f88ec: all | transform | now: all | transform | gains, outliers, sums and noise | times as fast |
|---|---|---|---|---|---|---|
| 4.5e8 visibilities | 237 | 60 | 91 | 44 | 45 | 2.6 |
| | 196 | 51 | 68 | 34 | 33 | 2.9 |
| 3.4e8 | 311 | 97 | 156 | 106 | 47 | 2.0 |
| | 262 | 87 | 112 | 77 | 33 | 2.3 |
| 16 chunks of a very broad one | 2,308 | 619 | 475 | 427 | 43 | 4.9 |

**The aim was 4 times, and the usual units miss it.** The transform is now half to two thirds of the pass. If all else cost nothing, the two whole units would be 5.8 and 3.4 times as fast.

## The design

**One sweep, and not two.** A sample's limit depends on the medians of its row and of its neighbours, so the prototype made all the residuals, stored them, and swept again for the sums.
But a median already used no more than 128 of a row's channels. So the same loop first runs on only those, which is a sixteenth of the true run's. NumPy then applies the rules for rows, unchanged.
The real sweep has each row's limit before it begins, and makes every direction's exact visibilities once, in the cache.

**Outliers leave as a list.** In noise, one sample in 300 loses anything. So `min_uv`, spared sky and exports stay in NumPy, and cost nothing that shows. A row that is rejected whole lists all its samples.

**Two short cuts, each with its bound.** Channels go in spans of 16, and each row chooses for each point and direction. Both choices depend only on the row and on the neighbourhood's channels.

| short cut | is taken if | otherwise |
|---|---|---|
| a fringe is the span's first times one from a table | uneven channels turn it by under 1e-8 of a turn | a sine and a cosine for each channel |
| a direction's gain is that of the span's middle times a cubic | its logarithm changes by under 0.03, so the cubic errs by 3e-8 | an exponential for each channel |

Against formulas in double precision, what the directions add to true chunks errs by 1.7e-7 rms, and 2.9e-7 of its peak at worst. `tests/science/test_sweep.py` checks every output on every instruction set.

**Why the prototype's sums differed by up to 1%.** For its sums it held each direction's flux, its gain and the three basis functions at their values in the middle of every 64 channels.
With the same approximation in double precision, it agreed to 2e-7. It differed from the exact sums by 6e-5 to 5e-3, and the product by 3e-7. So the prototype was wrong, and we did not follow it.

**Neighbourhoods.** Their limits were in uv cells, to suit the smallest gridder. But an array that needs 65,536 pixels spreads a chunk over 770 cells each way at the median, and 2,700 at the 99th percentile.

| area | steps | neighbourhoods in a chunk: mean | most |
|---|---|---|---|
| as before | as before | 27 | 127 |
| 4 times | twice | 2.7 | 13 |
| 8 times | twice | 1.4 | 6 |
| 16 times, which we chose | 4 times | 1.06 | 2 |

They grow only above 16,384 pixels. The price is that no plan may cut one: 41 true chunks that fitted a gridder of 768 MiB, with one term and no gains, now need 835.
The export of an earlier release's run still uses the old neighbourhoods and blocks, so that it finds the same outliers.

**The noise stayed in NumPy.** It looks at 8,192 samples of a neighbourhood, so the larger ones took it from 90 ns to 5. Its rules for fringes would have doubled the native code, to gain 2 ns more than sampling does.
The scale of the weights is the same everywhere, so a pass of over 1,024 neighbourhoods takes differences in only some, which a hash of their coordinates draws. All still add their weights.

## The roofline

We count about 960 vector operations for 16 samples: 50 for the common gains, 165 for 18 points, 370 for 10 directions' gains, 265 for 12 sets of sums, 50 for the rest, and 60 for the glimpse.
At two a cycle and 2.1 GHz that is 14 ns, and the 28 bytes of a sample would take 3 ns at 10 GB/s. The native loops take about 18 ns by `perf`. The rest is NumPy's work on rows, and copying chunks of two blocks.

## Narrow chunks

These are for one refinement, in ns a visibility, as the better of two runs in turn. With up to 128 channels the glimpse is a whole sweep, so the directions are predicted twice. The work on rows then rules, and it has not changed.

| rows and channels of a chunk | no directions: before | now | 10 directions: before | now |
|---|---|---|---|---|
| 150 by 4 | 4,277 | 3,507 | 6,592 | 4,669 |
| 1,213 by 1 | 7,653 | 6,980 | 14,277 | 10,671 |
| 1,628 by 16 | 578 | 383 | 972 | 695 |
| 781 by 32 | 207 | 169 | 352 | 297 |
| 1,274 by 102, of `dishes` with 600 antennas | 98 | 52 | 215 | 115 |

A pass that does not solve is as fast as before on the narrowest chunks, to within the scatter of these runs, and 1.6 to 1.9 times as fast on `dishes`. There the noise went from 20 ns to 10.

## Wrong guesses, and what is left

- The first sweep took an exponential for every direction and channel, and kept each direction in a line of the cache. That loop was two thirds of the prediction, and we had expected half its time: a busy machine gives about one vector operation a cycle.
- Vectors of 16 doubles, which no instruction set has, went through the stack. Two halves of 8 do not.
- We cached each row's levels with its gains, and a test that changes a table in place showed it. An export drops the directions from a copy of a table, so the caches are keyed by those.
- Not tried: a quadratic for the slowest gains, writing a block straight into its chunk, and adding rows to antennas natively. We estimate 1.5, 1 and 3 ns for them on the true run.
