# A band for each facet, and thicker w-planes

## The problem

A census of real units showed towers of 450 cells with FFTs of 780 points, and in the true run 660 cells with 1,060. The margin sets the size of every layer's FFT, of the subgrid's image and of each contribution.
Half of it was the facets' window. Most of the rest was about two cells on each side for every slab between the tower and its w-plane. That also kept the planes thin, and each plane cuts towers, and costs every facet a spectrum and a fold.

## The design

A layer's w-screen moves a sample's frequency by the slope of n - 1, which runs from one sign to the other across the image. But a padded facet sees only 6 of 34 quanta, if there are 64. To that facet the tower's height is mostly a shift.
So each row and column of facets now has its own first bin, and the margin covers only the tower's own depth and what the slope varies within a facet. The subgrid's image is then undersampled as a whole, which does no harm, since it is only ever used under a facet's window.

No subgrid grows, but for one more bin of window in a coarse pass, so stored plans keep their bounds. Checkpoints are pixels, and mean what they did.

## What it gains by itself

These are the planner's figures for the self-calibration, with the same kernels. Exchange is for one set of subgrids.

| plan | w-planes | units | exchange | folding, core-seconds | the transform, core-seconds |
|---|---|---|---|---|---|
| the true run | 10 to 6 | 180,000 to 173,000 | 22.9 to 17.8 TB | 8,300 to 3,500 | 1.21e6 to 1.16e6 |
| its thinned sample | 5 to 3 | 20,700 to 16,000 | 6.2 to 4.6 TB | 3,000 to 1,800 | 94,000 to 82,000 |
| its wider sample | 7 to 3 | 34,200 to 30,600 | 9.0 to 6.6 TB | 4,100 to 1,800 | 201,000 to 187,000 |
| 16,384 pixels and 14 dumps, on 64 machines | 3 to 2 | 5,160 to 4,390 | 328 to 243 GB | | 6,630 to 6,090 |

On the earlier plans' own units, the FFTs have 0 to 13% fewer points in the true read, and its towers took 71 ns for 74. In the smaller run's thinned pass they have up to 10% fewer, and its towers took 5% less. That was 10 to 30% fewer on other units, before the extra bins below.
[Twelve taps](twelve-taps.md) has the whole passes.

## Accuracy

`tests/transform/test_bands.py` images one sample from the corner of a tower, at any height, and checks every pixel. These are the worst of 60 to 500 geometries.

| | exact | at 1e-5 | at 2e-4 |
|---|---|---|---|
| before | 1.8e-7 | 5.9e-6 | 1.2e-4 |
| with only the margin that the slopes call for | 2.5e-7 | 8.5e-6 | 1.6e-4 |
| and one more bin | 1.8e-7 | 8.2e-6 | **2.5e-4** |
| and a window that is one bin wider, if coarse | 2.6e-7, in other cases | 5.9e-6 | 1.1e-4 |

The miss was at the image's corner. We take it for the window's pedestal on the facet's inner side, where a steep taper leaves the signal far stronger. That side used to have room to spare.

## Wrong guesses, and what was not built

- **That a chirp and the window would add in quadrature**, as Gaussians do. A model of one axis showed the opposite: under a Kaiser-Bessel window, a chirp needs its whole width and up to three bins more.
- **Summing the layers on a coarser image, and resampling once.** That needs a window of its own, whose transition costs most of what the facets' does. On paper it saves 4 to 15% of the FFTs beyond this design, and magnifies rounding again.
- **More padding**, for a narrower window. On paper the FFTs fall by 13%, and the exchange rises by 42%.
