# Coarse kernels for passes that need not be exact

## The problem

A thinned pass of the true self-calibration took 620 to 680 ns for each visibility, four times as long as a full one, and over five sixths of that was in the towers. Its samples are so sparse that it is nearly all FFTs of almost empty layers, about 50 points for each visibility.
Those layers were fine enough for 1e-6, although a thinned residual only steers the next round of cleaning. A [delta](deltas.md) has the same slack, since it images a change that is small beside the result.

## How a pass asks

| option | verdict |
|---|---|
| a second plan at a lower `accuracy` | Not built. The true run's plan takes four minutes and 300 MB. A delta learns its tolerance only as the run goes on, and its stored shares belong to the first plan's units |
| **a coarser layout that is derived from the plan's** | Chosen. Units, facets and w-planes stay. Only the cells, the layers and the kernels change, and a workflow sets one field of its operation |

A subgrid keeps its width in wavelengths, and the number of w-planes never grows. But tiles and margins are wider in wavelengths, so the plan's bounds on memory are not proved for the coarser grid.
That on a unit's images holds for three presets at two sizes, which a test checks. From 1,024 to 65,536 pixels, a tower's scratch is 0.7 to 0.86 of the plan's, and a facet's spectrum 1.001 to 1.03. On 256 pixels or fewer they reach 1.6 and 1.9, which is 6 MB and under 1 MB more.
The kernel depends on the tolerance alone, and not on the extent of the data, because a plane's strips have unlike extents and share their sums.

## What they err by

These are the worst of four geometries, with each of points, rays and lattices forced in turn, against ducc.

| taps across; oversampling across, along w, of rays and of lattices | predict of a corner | its invert | dense, either way | tolerance |
|---|---|---|---|---|
| 8; 1.5, 1.5, 1.3 and 1.75, at 23e2d29d5 | 7.4e-6 | 1.3e-6 | 1.6e-6 | |
| 10; 1.25, 1.5, 1.35 and 1.75 | 6.8e-6 | 1.1e-6 | 1.2e-6 | 1e-5 |
| 8; 1.25, 1.25, 1.3 and 1.5 | 1.3e-4 | 4.8e-5 | 2.9e-5 | 2e-4 |

The corner's error is three times the kernel's own along one axis. So the tolerances are twice the 4e-6 and 1e-4 that we had first assumed. In 44 random geometries the worst were 6.4e-6 and 1.3e-4.
The second kernel replaced the first. Both windows have since [gained a bin](shifted-bands.md#accuracy). On one dense unit, with both sharing a core, its towers took 42 ns for 49. That was with rays at 1.3, where it erred by 9.4e-6, which left too little margin.

**Short rays.** A ray sums a model's terms before its filter only if it has 50 steps for each power, and otherwise filters each apart in double precision. A coarse kernel asks for 24 or 12.
One scan suggested 16 and 4, but another geometry then erred by 2.5e-4 with 4. With 24 and 12, forty random cases add nothing to the errors above.

**Folding the last term.** Across a unit's own band, the model's highest power of frequency is replaced by its fit with the lower ones. The gridder does that on the subgrids' images, so facets and messages are as they were. For the true run's sub-bands, of 4 and 8%, it errs by 3e-4 and 1.1e-3 of that term.
We took Legendre's fit and not Chebyshev's, whose error is a quarter smaller but has a mean, which would bias a flux. It holds one term's images meanwhile, in the room that the unit's result has yet to use.

## What each gains

These are nanoseconds for each visibility, on the same eight units of each of the true run's plans. The machine was a crowded Emerald Rapids with AVX-512, and each figure is one run, so allow 10%.

| a thinned pass that solves | towers | all | gain |
|---|---|---|---|
| ed3e8ad10 | 623 | 729 | |
| 8 taps at 1.5 | 427 | 517 | 1.4 |
| 2e-4 | 315 | 407 | 1.8 |
| 2e-3, with two terms for three | 241 | 335 | 2.2 |

The last three also have [the carrier](carrier.md), which is 8 ns of their gain. [One store](one-store.md) does little for units that are mostly a single batch.
The aim was 2.3. A workflow chooses the tolerance by its dynamic range, so a deep field gains less than the last line.

A full pass that only images had towers of 58 ns when exact, and of 33 at 2e-4.

## Single precision, which was not built

Half of the towers' time is FFTs that wait for the second-level cache, so single precision might make them 1.6 times as fast. But the grid correction magnifies their rounding by 38 along each axis at an oversampling of 1.25, and so by 55,000 in a corner.
We tried only the mildest part of it, by rounding each tower's image once. At 2e-4, the invert of a dense model then erred by 5e-4 for 2.9e-5, and with 8 taps at 1.5 by 8e-5 for 1.5e-6. Rounding every stage would be worse.
So only the coarsest tolerance could have borne it, and thinned passes are about a sixth of the run's arithmetic.
