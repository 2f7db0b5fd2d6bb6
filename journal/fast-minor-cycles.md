# Faster minor cycles and restoring

## The problem

A crowded clean of 2,048 pixels was slower than WSClean's, and cleaning was 12 of the 78 seconds of a self-calibration of middle size, most of them on one core.
So we kept the cleaning steps of whole runs, and replayed them alone. That gives both their time and how far each change moves the model.

| run | where its cleaning and restoring went |
|---|---|
| **mid**: a self-calibration of `dishes` with 150 antennas, 1,024 pixels and 6 sub-bands | half in SciPy's FFTs; 28% in preparing the same PSF in every round |
| **M87**'s self-calibration | 38% in FFTs; 15% in one NumPy product; 13% waiting for radler's process |
| **joined**: 8,000 points on 2,048 pixels, in 4 sub-bands | 59% in restoring, mostly for the catalogue's 3,865 Gaussian fits |
| **points**: the same in one band | 82% in radler, whose time grows as the square of the sources |
| **multiscale**: the same with Gaussians | 98% in radler |

## What each change gained

These are seconds on one core of a crowded Xeon with AVX-512, once each, so allow 25%. The first three runs were under a profiler. Each row includes those above it.

| minor cycles + restoring | mid | M87 | joined | points |
|---|---|---|---|---|
| before | 18.4 + 3.1 | 20.7 + 0.2 | 17.8 + 25.9 | 64.2 + 14.1 |
| our own FFT, products and peaks; the beam added at each component | 11.5 + 2.5 | 11.1 + 0.2 | 14.2 + 19.1 | |
| native fits, a cache of continued PSFs, and filters by shifting | 8.8 + 2.0 | | 10.3 + 11.7 | |
| our own Hogbom, and Clark's method in crowded boxes | 8.3 + 1.9 | 6.3 + 0.1, with no profiler | | 5.9 + 6.7 |

The models of the first three runs moved by at most 0.003 sigma. Of the catalogue's fitted figures, 99% moved by under 0.1%, and the same eight fits failed.

**The FFT.** SciPy's wheels use vectors of 16 bytes. The transform's loops already put whole lines side by side in a vector's lanes, so they are now shared, and compiled for single precision.
The spectrum is left transposed, which saves one of two transpositions. We did not try FFTW, which would have been another dependency.

| ms, forward and back | 256 | 1,280 | 1,800 |
|---|---|---|---|
| SciPy | 0.35, 0.41 | 8.0, 9.5 | 30, 37 |
| ours | 0.11, 0.09 | 2.9, 3.4 | 7.0, 9.0 |

At 1,280 that is about 30 GFLOP/s. The arrays pass through the third-level cache twice, which we estimate at 2 ms.

**The PSF.** Keeping a whole prepared PSF between rounds would hold up to 100 MB that no pass has planned for. The slow part is its continuation on 256 points, so only that is kept, by a hash of the PSF. Preparing fell from 6.1 s to 1.6 in mid. A round with nothing to clean prepares nothing.

**The fits.** MINPACK called back into Python about 20 times for each source, under the interpreter's lock. One small Levenberg-Marquardt loop now serves the catalogue and the points between pixels.

## One minor cycle, or three?

The aim was one, if ours could be made as good on sparse PSFs. Three remain.

- **Hogbom's, for one band's points.** It is radler's algorithm in 30 lines, and gave radler's very components on M87 and UV Ceti. It needs no process and no FITS file, so M87's early rounds take 0.06 s in place of 0.35, and the first no longer waits a second for imports.
- **Clark's, once 16,384 pixels are above the threshold,** unless the PSF is sparse. The last two rounds of "points" fell from 20 and 31 s to 1.5 each. The whole run's flux changed by 0.1%, and its rms by 0.2%.
  Our first rule let any PSF with low sidelobes beyond its patch take deep sweeps. On a small image the patch is nearly all of the PSF, and a jet on ten antennas kept 12 of its 14 Jy. The rule now looks at the far sidelobes.
- **radler, for Gaussians in one band, if the far sidelobes pass 2%.** Ours is 30 times as fast on the real sets, but not as good on two of them.

| `--multiscale`: radler, ours | far sidelobe | flux, Jy | rms, mJy/beam | seconds |
|---|---|---|---|---|
| M87 | 0.21 | 2.838, 2.845 | 0.79, 1.06 | 67, 2.1 |
| HD 142527 | 0.09 | 4.34, 5.39 | 6.00, 6.24 | 4.7, 0.2 |
| UV Ceti | 0.10 | 189.9, 186.1 | 362, 361 | 25, 0.7 |

Under dense PSFs they are close, but not the same. On twelve skies of points and Gaussians with far sidelobes of 1 to 1.7%, ours had the better total flux on ten, and the peaks' errors were alike. But its image's error was 1 to 3% higher on all, and its residual 5 to 29% higher.
We blamed the depth of the Gaussians, but the cause was the points' mask, and [that is mended](bugs/multiscale-left-noise-under-gaussians.md).
The run "multiscale" took 744 s of minor cycles with radler, and takes 10. Its flux rose by 1.2%, and its residual by 4.6%. We have no comparison between 2% and 9%.

With these rules, nine cleans and self-calibrations of M87, HD 142527 and UV Ceti have the fluxes and residuals that they had, to four digits.

## Long beams

A beam that reaches beyond a box's margin was added by double-precision FFTs, for each pair of blocks of the model and of the box. A long beam is mostly a thin one, so each of its rows is now worked out once, and added at every component.
With a beam of 400 by 3 pixels and 3,000 components, one box took 7.2 s, and takes 0.2. A dense model under a wide beam still takes the FFTs.

## Many cores

On 32 cores a crowded clean of 2,048 pixels spent 13.2 s in five rounds and 6.3 in restoring, with 2 to 4 cores busy. One core alone needs about 7 s for those rounds.
The pass's plan had 16 facets there, and so the clean had 16 boxes. Their margins doubled the pixels, and each was too small to count as crowded, so Hogbom's method took the deep rounds.
A profile of the interpreter's lock found it held for 7 s: 2.0 in fitting the ripples of bright points, which every survey does, and 1.9 in fitting points between pixels.

| change | what it gained by itself |
|---|---|
| An image of over 1,024 pixels is cleaned in facets of at least 1,024, if memory allows | Not measured alone. It halves the pixels |
| Points between pixels are fitted 64 at a time | 0.55 to 0.35 s of CPU, in four boxes. The models moved by under 1e-5 sigma |
| Ripples are fitted 16 at a time, by Gauss and Newton's method | 0.63 to 0.53 s, most of which is now free of the lock. The images moved by under 1e-4 sigma |
| all three, with 32 gridders on four cores | The rounds took 3.0 s for 10.2, and the lock was held for 2.5 s in all |
| all three, on 32 cores | The rounds took 3.3 s for 13.2, and restoring 2.2 for 6.3 |

## What failed

- Adding long runs of components tap by tap saved only 0.2 s of mid, and was dropped.
- GCC 12 used an MMX register in the portable form of Hogbom's loop, and left the x87 unit unusable. SciPy's FFTs, whose twiddle factors are long doubles, then gave NaN in the tests that followed. The call now ends with `emms`, and a test checks that.

## What is left

An image of up to 1,024 pixels is one box, and so has one core. Mid's 10 s are spread thinly: 1.9 in sweeps, 1.7 in the diffuse refit, 1.6 in preparing, 1.0 in measuring and 0.9 in imports.
The catalogue still takes about 1.5 ms of Python for each source.
