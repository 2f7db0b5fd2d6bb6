# Cleaning and restoring a crowded field

**The problem.** A clean of 2,048 pixels with 36,000 sources had not ended after 500 s on 13 cores, and restoring was far slower for each source than in a sparse field.

**The trial.** The array of `faint` had 300 antennas, 12 channels, 8 dumps and a bandwidth of 0.32. It saw 9,000 points a megapixel, with counts that fall as 1 / flux from about 3 sigmas, and a few diffuse patches, predicted by ducc.
It was cleaned in one process, with Briggs 0, `--multiscale`, `--mgain 0.9`, `--auto-mask 5` and `--auto-threshold 1`. Times are CPU seconds on a busy Zen 5 machine, where repeats differ by a quarter.

## The threshold ran away

The guess was slow minor cycles. But the clean was fitting the noise. The automatic mask grows by two pixels a round about every component, cleaning within it lowers the estimate of the noise, and the threshold follows that down.

| round, at 1,024 pixels | 4 | 5 | 6 | 8 | 10 | the image |
|---|---|---|---|---|---|---|
| share of the pixels in the mask | 0.08 | 0.20 | 0.37 | 0.72 | 0.95 | 1.00 |
| noise, over the thermal | 1.32 | 1.11 | 0.93 | 0.64 | 0.36 | 0.14 |
| the same outside the mask | 1.25 | 1.05 | 0.98 | 0.85 | 0.74 | |

Now the noise counts as settled once it is 3% under that outside the mask. That needs 16,384 pixels on each side, so a sparse or a small image is cleaned as before.
Stopping the mask's growth, or always measuring outside it, would have changed every clean, and was not tried.

The field now ends after 6 rounds in place of 12, at 0.90 times the thermal noise. The whole run took 55 s in place of 279, with all the changes here, of which the six further rounds and their passes had been 139.
At 2,048 pixels with 36,000 sources it ended after 6 rounds, in 213 s on one core, before the last changes to Clark's loop and the ringing.

## Restoring

The same residual and model of 1,024 pixels, with 4,663 listed sources, were restored by each version in turn.

| | three runs, in seconds | ms a source |
|---|---|---|
| `111f88ec` | 30.5, 35.7, 37.2 | 7.6 |
| before this work | 13.3, 11.6, 16.7 | 2.8 |
| now | 6.1, 5.2, 4.9 | 1.1 |

- **The fit of blended profiles** took half the time, in finite differences and sparse matrices. Native normal equations with exact slopes took it from 14.5 to 1.5 s under the profiler. The list has the same count, but 31 fluxes moved by over 1%, and 6 by over 10%.
  They are no further from the truth. In twelve drawn fields of 512 pixels, cleaned with an exact PSF, 85 of 11,524 rows moved by over 1%, and 47 of those came nearer. So did 16 of the 30 that moved by over 10%.
  The 85 had a median error of 3.5 sigmas and now have 3.3, with means of 8.5 and 8.7. A row's truth was the sum of the points that lay nearest to it, within 1.5 beams.
- **Cheaper medians, peaks and centroids,** and smoothing a bright point's ringing by matrices, gave the rest. They were not timed apart.
- **Each box lists its sources in a process of its own,** if several run at once, since that work is Python. The 19,366 sources of 2,048 pixels then took 10.7 s on four cores, and 24 s of CPU before on one.

## Rounds

A deep round of 212,000 iterations took 7.0 to 8.2 s, and now takes 4.5 to 5.5. `111f88ec` ends that round after 32,000, so it cannot be compared.

An iteration with three terms and a patch of 48 pixels is about 1,300 vector operations, or 1 to 2 microseconds if its data were in the first cache. Alone, on noise of 1,280 pixels, it took 19 to 25, and now takes 9. Both found as many components, with the same sum of squares.

| change | |
|---|---|
| subtracting three terms in one pass over a plane | no gain by itself: 15.8 and 15.6 microseconds |
| crossing the image in stages, in place of a queue of peaks | 19 to 13 within a round, in single runs. The guess that it was all misses of the cache was wrong |
| measuring heights by strips of 8 rows, with a mask of floats | the rest. The mask of bytes had been compiled to vectors of 8 bytes |

**The fit of diffuse sources** takes 2.6 s in a full box of this field, which is a third of a deep round. Of that, 1 s is transforms of the whole grid for each source, and 0.65 s is the conjugate gradients. Sources that lie far apart could share those transforms. That was not built.

## What is left

- A round of four boxes kept only 2.3 of 4 cores busy, in one run beside other work. Reading the facet and preparing its PSFs are serial, boxes are uneven, and the fits of bright points hold the interpreter's lock. The aim was 75%.
- A facet's boxes all stay on its own node.
- One band is still cleaned by radler, and nothing was timed beside WSClean. No image was larger than 2,048 pixels.
