# Sharing out the error

The promise is 1e-6 at the worst pixel or sample, and the planner aims at half of whatever is asked.
Rounding the result to single precision takes 6e-8. `planning/faceting.py` shares out the rest:

| cause | share | at 1e-6 | set by |
|---|---|---|---|
| the kernel along u, and again along v | 0.105 | 4.6e-8 | oversampling and taps |
| the kernel along w | 0.165 | 7.3e-8 | the spacing of layers |
| condensing | 0.1 | 4.4e-8 | the number of nodes |
| the window, and condensing's magnifying of the others | what is left | 2.3e-7 | W, by a fitted rule |

Condensing has since gone, and the kernel along w now has 0.305: see [the ninth tap](inner-loops.md#nine-taps).

## The worst case

Noise and dense models err by under 1e-7, because errors average over pixels. Predicting one source in
the image's corner errs three times as much: every taper is at its weakest there, nothing averages, and
among millions of samples some sit at the worst offset on all three axes. The budget is set by that case.

## The kernel

The worst error along one axis, from `python -m benchmarks.tradeoffs kernel` (at 748e812). Both columns use a
Kaiser-Bessel taper. The first samples its kernel, with the best of 151 shapes; the second fits the
weights to the taper by least squares, and includes the error of the polynomials that evaluate them.

| taps | oversampling | sampled | least squares | gain |
|---|---|---|---|---|
| 8 | 1.5 | 3.8e-06 | 1.8e-06 | 2.1 |
| 8 | 1.75 | 7.4e-07 | 2.4e-07 | 3.1 |
| 8 | 2 | 2.5e-07 | 7.0e-08 | 3.6 |
| 8 | 2.25 | 9.8e-08 | 2.5e-08 | 3.9 |
| 8 | 2.5 | 3.8e-08 | 1.0e-08 | 3.8 |
| 10 | 1.5 | 1.3e-07 | 3.7e-08 | 3.6 |
| 10 | 1.75 | 1.3e-08 | 4.1e-09 | 3.2 |
| 10 | 2 | 2.8e-09 | 1.0e-09 | 2.7 |

Fitting costs nothing in the hot loop. Sampled weights would need an oversampling of nearly 2.5 for what
fitted ones give at 2.125, which is half as many cells again in a tower.

## What failed

The first budget (`aae676e`) gave the three kernels 0.55, condensing 0.25, and the window 15 bins. It
passed every test of noise and of samples spread over the grid. A random search with one corner source,
over sizes, fields, channels, facets and the reach of the baselines, found otherwise:

| accuracy asked | cases | over half of it | worst error / accuracy |
|---|---|---|---|
| 1e-6 | 214 | 5 | 0.55 |
| 3e-6 | 56 | 6 | 0.85 |
| 1e-4 | 39 | 4 | 2.9 |
| 1e-3 | 36 | 13 | 2.6 |
| 1e-2 | 46 | 11 | 2.6 |

- **The window.** The worst cases had short baselines and little w. Subgrids are rounded up to a fast
  size, which usually leaves spare bins that hide a window too narrow. And what the window leaks is
  then magnified by the kernel's correction, most at low oversampling, that is at coarse accuracies.
  The one-axis model of [padding-and-window.md](padding-and-window.md) has no kernel, and missed this.
- **Condensing.** A channel is a sum over nodes, so their errors add. With one more bin of window, the
  worst case at 1e-6 was still 4.9e-7; with no condensing and three more bins it was 2.6e-7.

The kernels' and condensing's shares were cut to those above, and W = ceil(5.5 - 0.71 ln(allowed)), with
one more bin for 10 taps. In 1,334 cases, with accuracies drawn from 3e-7 to 1e-2 and either kernel, the
worst error was then 0.29 of the accuracy. At 1e-6 itself, the worst of 592 was 3.3e-7. The window's rule
is a fit to such searches, not a proof. The worst cases of the first search are now tests.

## Where the error comes from now

`python -m benchmarks.tradeoffs budget` (at 748e812): a corner source on short baselines, with 256 channels. Each
column takes away one more cause, so the last is the kernels and the rounding.

| accuracy | oversampling | W | as planned | not condensed | and W + 4 |
|---|---|---|---|---|---|
| 3e-7 | 2.625 | 18 | 6.3e-08 | 6.4e-08 | 6.5e-08 |
| 1e-6 | 2.1875 | 16 | 2.5e-07 | 2.5e-07 | 1.6e-07 |
| 1e-5 | 1.6875 | 15 | 1.3e-06 | 1.3e-06 | 1.1e-06 |
| 1e-4 | 1.5 | 13 | 2.6e-05 | 2.6e-05 | 4.9e-06 |
| 1e-3 | 1.5 | 11 | 4.2e-05 | 4.2e-05 | 5.2e-06 |
| 1e-2 | 1.5 | 10 | 4.1e-04 | 3.8e-04 | 9.0e-06 |

From 1e-4 on the kernel is at its least oversampling, and asking for less accuracy buys little.

## Every case, at 111f88ec

| case | samples | invert noise | invert corner | predict dense | predict corner | worst by points | worst by rays | worst by lattices |
|---|---|---|---|---|---|---|---|---|
| 8,192 pixels | 8e+03 | 8.4e-08 |  |  | 6.5e-08 | 8.4e-08 | 9.6e-08 | 8.4e-08 |
| 8,192 pixels, 64 facets x 1,024 subgrids | 3e+03 | 9.2e-08 |  |  | 7.1e-08 | 9.2e-08 | 9.2e-08 | 9.2e-08 |
| 8,192 pixels, a patch at the rim | 8e+04 | 6.3e-08 |  |  | 1.6e-07 | 1.6e-07 | 1.7e-07 | 1.3e-07 |
| 1,500 pixels | 8e+04 | 8.5e-08 | 6.5e-08 | 7.8e-08 | 2.2e-07 | 2.2e-07 | 2.2e-07 | 2.4e-07 |
| 32 pixels | 2e+05 | 8.1e-08 | 1.1e-08 | 8.0e-08 | 2.1e-07 | 2.1e-07 | 2.2e-07 | 2.4e-07 |
| 0.01 degrees | 2e+05 | 8.7e-08 | 2.5e-08 | 9.3e-08 | 2.2e-07 | 2.2e-07 | 2.2e-07 | 2.6e-07 |
| 30 degrees, w depth 30 | 2e+05 | 9.2e-08 | 2.3e-08 | 6.9e-08 | 2.3e-07 | 2.3e-07 | 2.5e-07 | 2.5e-07 |
| 60 degrees, w depth 30 | 2e+05 | 1.1e-07 | 2.4e-08 | 6.9e-08 | 2.2e-07 | 2.2e-07 | 2.3e-07 | 2.5e-07 |
| 1 facet | 2e+05 | 8.7e-08 | 2.6e-08 | 9.4e-08 | 2.3e-07 | 2.3e-07 | 2.3e-07 | 2.6e-07 |
| 64 facets | 2e+05 | 8.7e-08 | 2.6e-08 | 9.4e-08 | 2.2e-07 | 2.2e-07 | 2.3e-07 | 2.6e-07 |
| 1e7 samples in a few cells | 1e+07 | 1.5e-07 | 1.3e-07 | 1.5e-07 | 1.9e-07 | 1.9e-07 | 1.9e-07 | 1.9e-07 |
| rows that leave the grid | 3e+05 | 9.5e-08 | 2.9e-08 | 7.8e-08 | 2.3e-07 | 2.2e-07 | 2.3e-07 | 2.6e-07 |
| 1 channel | 5e+05 | 9.2e-08 | 1.5e-08 | 7.7e-08 | 2.6e-07 | 2.6e-07 | 2.4e-07 | 2.8e-07 |
| short baselines | 5e+06 | 1.2e-07 | 1.2e-07 | 1.5e-07 | 2.1e-07 | 2.0e-07 | 2.0e-07 | 2.1e-07 |
| 256 channels | 5e+06 | 1.0e-07 | 2.5e-08 | 1.0e-07 | 2.3e-07 | 2.3e-07 | 2.3e-07 | 2.8e-07 |
| 16,000 channels | 5e+06 | 8.3e-08 | 5.1e-08 | 8.0e-08 | 2.6e-07 | 2.6e-07 | 2.6e-07 | 2.8e-07 |

The first four columns are as planned. The last three give the worst of those four errors when every row that
can be is forced to go one way.

"Corner" is one source in the image's corner, the worst place. At 8,192 pixels the check is by direct
sum, with pixels or sources on the four corners of every facet.

## The budget for single precision

This was written before any step was held in single precision. The promise is 1e-6 on the worst of 5e13 predicted samples, of a source in the corner.
Packing may take 4e-7 of it, and checks that on every chunk. So the transform has 6e-7, and the tests, which see 1e7 samples, go on demanding 5e-7.

A kernel's error is bounded, and a test of 1e7 samples comes close to its bound. Rounding is like noise: the worst of N samples is sqrt(ln N) times its rms,
which is 4.0 times for 1e7 and 5.6 times for 5e13. So what matters is how the error divides between the two kinds.

| cause | kind | rms | worst of 5e13 |
|---|---|---|---|
| the window, and the kernel along u | bounded | | 1.0e-7 |
| the lattice's kernel, and the taps from its nodes to cells and layers, in place of the kernels along v and w | bounded | | 1.0e-7 |
| the row's kernel and filter | bounded | | 0.2e-7 |
| the lattice's nodes, taps and sums, at an oversampling of 2.5 | rounding | 6e-8, measured in the prototype | |
| the stored steps, and a row's arithmetic | rounding | 4e-8, allowed; [5e-8 to 6e-8 as built](rows.md#accuracy) | |
| the result | rounding | 2.5e-8 | |
| those three together, in quadrature | | 7.6e-8 | 4.3e-7 |

The plain sum is 6.5e-7, but needs the one worst rounding of 5e13 to fall on a sample at the worst offset of every kernel, in the same direction.
With the bounded errors at their rms, which is about half of their worst, it is 5.4e-7.

- **Cells, layers and FFTs stay in double precision.** A corner magnifies their rounding 15 times along each of u and v, before the window does. It magnifies a node's 1.9 times along each slope.
- **Gains and imaging weights** multiply a sample before it is gridded or after it is predicted, and round once more, by 2.5e-8. An image sums those errors like noise, so only a predict has a worst sample.
- **A plan for an accuracy finer than 1e-6** has 1.5e-7 at the least, and results that nearly cancel are given such plans. Their lattices must be in double precision.
- **Range.** A weight times a visibility may be 1e76, so each ray that is gridded needs a scale of its own.
