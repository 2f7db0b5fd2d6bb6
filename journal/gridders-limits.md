# Where a gridder's time goes, and what stands in the way

**The question.** Which part of a pass's arithmetic is furthest from the hardware's limit, in the true run, in the run on 64 machines, and in a plain invert?

**The answer.** Towers are 50 to 80% of every large pass, and no loop within them has over a third. Their FFTs are within twice the limit for the points that they transform. They transform too many, and we removed only a tenth to a third of those.

## The passes

These are nanoseconds for each visibility, from `benchmarks.true_pass --units 8` on a crowded Emerald Rapids. Each figure is one run. The two plans' units differ, and the load changed by a quarter between runs, so single lines say little.
The roofline counts the transform's multiply-adds for the earlier plan, at the rate that the core then had.

| pass | 31a3362e3: towers | all | roofline | now: towers | all |
|---|---|---|---|---|---|
| the true read, AVX-512 | 44 | 85 | 36 | 41 | 80 |
| its delta | 30 | 48 | 32 | 27 | 44 |
| its thinned residual | 294 | 379 | 88 | not timed | |
| the read of 16,384 pixels and 14 dumps, AVX2 | 206 | 278 | 39 | 150 | 223 |
| its delta | 106 | 131 | 34 | 98 | 126 |
| its thinned residual | 245 | 376 | 73 | 250 | 383 |
| that read, AVX-512 | 164 | 227 | 31 | 101 | 154 |
| its delta | 111 | 137 | 27 | 86 | 112 |
| its thinned residual | 213 | 341 | 58 | 295 | 476 |

The changes are [shifted bands](shifted-bands.md) and [twelve taps](twelve-taps.md), whose pages have each one's gain on the same units.
The last line looks like a loss, so we ran the same thinned units with both commits on one core at once. They took 362 ns for 380 with AVX-512, and 463 for 482 with AVX2.

## Cycles and bytes

In two thinned units of the true run, FFTs and the sum over layers were two thirds of the towers, and took 3.2 ns a point with AVX2.
A point takes about 37 operations, which is 4.6 cycles or 1.7 ns. It also moves about 22 bytes to or from memory, which is 2.2 ns at the 10 GB/s that one core gets. So faster loops cannot halve that.
But those units have 65 and 216 points for each visibility, and one in the outskirts of the smaller run has 870.

| share of all a unit's time, with AVX2, at 31a3362e3 | the true read | its thinned residual | the smaller run's read |
|---|---|---|---|
| FFTs and the sum over layers | 20% | 46% | 33% |
| spreading steps | 13% | 19% | 16% |
| lattices | 20% | | 10% |

The profiles include the benchmark's own preparation, which is a tenth or more.

## A plain invert

On 32 threads of an EPYC, at 31a3362e3, as the middle of three runs:

| | seconds | streaming | finishing | before and after | gridders' seconds | their mean |
|---|---|---|---|---|---|---|
| `wedge` | 1.38 | 1.04 | 0.13 | 0.21 | 24 | 0.75 |
| `standin` | 3.29 | 2.66 | 0.27 | 0.36 | 76 | 2.4 |

`standin` is its towers. They took 52 ns with 8 processes and 75 with 32, so we take those threads for 16 cores.
In turn with 31a3362e3 on three new seeds, bfbb78b8d inverted it in 2.64, 2.51 and 2.39 s, for 3.21, 2.97 and 2.97. Predicts took 3.03, 2.81 and 2.55 s, for 3.17, 2.89 and 2.67. No error was over 1.7e-7.
`wedge` has no large part: resampling rows is a quarter of it, merging a seventh, and copying and checking the chunks another seventh.

## Rows of few channels

With 600 antennas and chunks of 38 channels, a read took 340 ns, and nearly all of that goes with rows. Each chunk filtered the 36 steps beyond its ends again, for each term, in double precision.
A row's chunks are now unloaded together, which took that stage from 97 ns to 77. A coarse pass does it in single precision too, and went from 63 to 50. That is 5 to 6% of such a pass.

## Tried, and not kept

| | result |
|---|---|
| units that mix sub-bands in the run of 16,384 pixels, so that the model is degridded once | 413 ns for 507 in the thinned pass, which is about the noise, and 350 for 350 in the wider one. The full pass would have 10,000 units for 4,400 |
| shorter units for `wedge`, whose gridders idle for a quarter of the stream | with each unit's measured time, 32 gridders would take 0.60 s for 0.57 |
| faster folds | Not built. They run at 8 ns a point, four times their limit, but are under 1 core-second for each host in a thinned pass of 64 machines |
| faster planning | Not built. That run plans in 5 s, and the true run in 170, which it does once. Its pauses had other causes |
| moving a line's numbers whole, in cutting and joining | kept: a fifth with AVX-512, and 5% with AVX2. They wait for memory |

## What stands in the way

- **Three terms.** Degridding is about 70% of the towers, since each term of the model goes through them at full accuracy. About a unit's own frequency, the second term is 3% of the first and the third 0.1%. They could have fewer taps and single precision, but need towers of their own.
- **A thinned sample fills the whole volume.** It has a 64th of the data in every (u, v, w) of every sub-band. If each sub-band kept only some hours, its towers would be as many times thinner. That changes what the gains are solved from.
- **Margins.** A tower of 450 cells still has 170 for the facets' window, and up to 100 for its own depth, and a slice of 15 slabs has 8 more layers.
