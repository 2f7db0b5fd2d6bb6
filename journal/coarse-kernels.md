# Coarse kernels for passes that need not be exact

## The problem

A thinned pass of the true self-calibration took 620 to 680 ns for each visibility, four times as long as a full one, and over five sixths of that was in the towers. Its samples are so sparse that it is nearly all FFTs of almost empty layers, about 50 points for each visibility.
Those layers were fine enough for 1e-6, although a thinned residual only steers the next round of cleaning. A [delta](deltas.md) has the same slack, since it images a change that is small beside the result.

## How a pass asks

| option | verdict |
|---|---|
| a second plan at a lower `accuracy` | Not built. The true run's plan takes four minutes and 300 MB. A delta learns its tolerance only as the run goes on, and its stored shares belong to the first plan's units |
| **a coarser layout that is derived from the plan's** | Chosen. Units, facets and w-planes stay. Only the cells, the layers and the kernels change, and a workflow sets one field of its operation |

A subgrid keeps its width in wavelengths, and the number of w-planes never grows, so the plan's slots and scratch still serve. The plan's bound on a unit's images is not proved for the coarser grid, whose tiles are wider in wavelengths. It holds for three presets at two sizes, which a test checks.
The kernel depends on the tolerance alone, and not on the extent of the data, because a plane's strips have unlike extents and share their sums.

## What they err by

These are the worst of four geometries, with each of points, rays and lattices forced in turn, against ducc.

| oversampling of the grid, rays and lattices | predict of a corner | its invert | dense, either way | tolerance |
|---|---|---|---|---|
| 1.5, 1.3 and 1.75 | 7.4e-6 | 1.3e-6 | 1.6e-6 | 1e-5 |
| 1.25, 1.3 and 1.5 | 1.3e-4 | 4.8e-5 | 2.9e-5 | 2e-4 |

The corner's error is three times the kernel's own along one axis. So the tolerances are twice the 4e-6 and 1e-4 that the design had assumed.

**Folding the last term.** Across a unit's own band, the model's highest power of frequency is replaced by its fit with the lower ones. The gridder does that on the subgrids' images, so facets and messages are as they were. For the true run's sub-bands, of 4 and 8%, it errs by 3e-4 and 1.1e-3 of that term.
We took Legendre's fit and not Chebyshev's, whose error is a quarter smaller but has a mean, which would bias a flux. It holds one term's images meanwhile, in the room that the unit's result has yet to use.

## What each gains

COARSE_TABLE

## Single precision, which was not built

Half of the towers' time is FFTs that wait for the second-level cache, so single precision might make them 1.6 times as fast. But the grid correction magnifies their rounding by 38 along each axis at an oversampling of 1.25, and so by 55,000 in a corner.
SINGLE_TEXT
