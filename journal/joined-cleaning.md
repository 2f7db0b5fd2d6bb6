# Joined minor cycles: radler, and then our own

**The problem.** Minor cycles must fit a polynomial to [eight sub-bands](spectra.md). Self-calibration has about 15 rounds of them, and must
recover diffuse flux within 10% with no option, while it still fits bright points between pixels.

## radler first

radler joins sub-bands and fits polynomials, and the first version used it (56a1987). On `dishes` (1,024 pixels, Briggs 0, true gains) the restored
image less the truth was 1.00 times the noise at once. Two things were wrong with it.

- **It was slow.** 11,459 iterations on 8 planes of 1,536 pixels took 15 s, or 1.3 ms each, and every box's planes were pickled to a child process.
- **Diffuse flux was 24% short.** radler's multiscale knows nothing of our automatic mask, which is shared among boxes and rounds, and with it our fit of points was off.

## Our own

It is Clark's method, in polynomials that are orthonormal under the weights, so that a peak's fit is just its values. The residual stays in the Fourier
domain. A Gaussian scale is then a small crop of it, and a sweep costs one set of large FFTs however many scales there are. Only the loop over peaks is native.

| `dishes`, 4 cores of a crowded machine | seconds a round | error over noise | diffuse flux |
|---|---|---|---|
| radler, points | 1.9 | 1.00 | -24% |
| ours, points | 0.7 core-seconds, outside the service | 1.00 | -25% |
| ours, with Gaussians | 0.6 to 1.4 | 1.00 | -7%, and -4% after the changes below |

Its time hardly depends on the iterations: 38,000 of them took 2.3 s. radler still cleans a single band, where it agrees with WSClean to 0.1%.
radler's joined multiscale was timed (11 s in the test above), but not judged against the truth.

## What failed on the way

Most figures here are from major cycles by FFT convolution with the true PSFs, on four boxes, which is quicker than a run.

1. **It diverged, to 1e25 sigma.** I blamed the sharp edge of the PSF's patch, and tapered it. That was sound, but not the cause. A trace of every sweep showed the widest
   Gaussian running away. The PSF is cut off at the box's size, so its transform is near zero or negative where no baseline lies, and the box's edges put
   power there. Each scale now has a floor under that transform.
2. **The first floor was too high.** At 0.2 of the mean it lost 15% of `galaxy`'s flux, and the error was 2.6 times the noise. At 0.02 those were 0.6% and 1.00.
   CLEAN must be left free to extrapolate into the central hole.
3. **The model filled the image.** A bright point is high on every scale, and opened every mask. A mask now opens only where its scale beats the next smaller, Gaussians stop
   at 2 sigma, and wings below 0.02 sigma are dropped. On `dishes` the pixels that are not 0 fell from 94% to 8%. On `galaxy` with natural weights 68% remain, so its source list is long.
4. **Deep rounds spoil extended emission for good.** The residual looked like noise, and only the comparison with the truth showed it. With `--mgain 0.99` on `galaxy`:

    | a round leaves, of a wide Gaussian's peak | error over noise, three skies | diffuse flux |
    |---|---|---|
    | 0.04 to 0.14, each scale by itself | 13 and 20 (two skies) | -22% |
    | 0.1, for all scales together | 1.3 to 2.2 | -1 to -10% |
    | **0.2, for all together** | 1.01 | -1 to 0% |

    So a galaxy takes about six rounds, and a field of points four or five.
5. **Negative Gaussians in bowls** made a small difference (1.06 against 1.02). A negative peak no longer opens a mask.
6. **A field of 30 degrees still diverges** with Gaussians, once the points are gone, because w changes which baselines are short. A higher floor stopped that,
   but left 1.9 times the noise where points alone leave 1.2, so it was not kept. At 18 degrees Gaussians reach the noise. Self-calibration uses none above 20.

## The result

True gains, Briggs 0 or natural weights, `--auto-mask 5 --auto-threshold 1 --multiscale`, with `--mgain` 0.8 and 0.99. The constants were tuned on these six skies.

| | error over noise | worst pixel, sigmas | diffuse flux |
|---|---|---|---|
| `dishes`, two skies | 1.00 | 5 | -5 to 0% |
| `stations` | 1.00 | 5 | -6 to -4% |
| `galaxy`, three skies | 1.00 to 1.01 | 5 to 9 | -1 to 0% |

`tests/test_spectra.py` checks another, through the service: indices within 0.03, sub-bands and the source list's spectra within 2%, and positions within 0.02 pixels.

**What a spectrum costs a flat sky.** On `demo` with four channels and points alone, self-calibration's worst relative flux was 1.8 to 2.1% with terms, and under 1.3% without.
The likely reason is that a flat model lends the shortest spacings of the low channels to the high ones. So there are no more terms than half the channels, though that did not remove it.

**Not tried:** fewer terms for faint components, and keeping Gaussians as components, which would make source lists short.
