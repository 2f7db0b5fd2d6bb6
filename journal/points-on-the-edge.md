# Bright points among the last pixels

## The problem

A model holds a point between pixels by spreading it over those on both sides. At the image's edge one side is missing, so the model is wrong on long baselines, and the gains make up for it.
[Seed 861029](known-misses.md#a-point-just-beyond-the-last-pixel) showed this for a point 0.2 pixels beyond the middle of the last one. Errors here are in sigmas, from one run each.

The survey subtracts a source outside exactly, but it counted the first quarter of a pixel as inside. That rim was needed, since errors of phase move a fitted place.
Sources exactly on the corner pixels of `tests/test_selfcal.py` were fitted up to 0.01 pixels out with no errors of phase, 0.10 with drifting ones and 0.88 with steady ones.

## The fix

The first survey finds each place's standard error from the sample itself. It sums the pulls on the fit by antenna, since an antenna's samples share its errors, and so it covers noise, phases and other sources at once.
Four such errors are 0.02 pixels for seed 861029, and 0.4 to 1.7 for those corner sources with errors of phase.

An unresolved point within a pixel of the last one now counts as outside if it lies more than four standard errors from any pixel's middle. It is then restored, but like any source outside it is in the gains and not in the model.

| option | result |
|---|---|
| none | seed 861029 goes from 1.23 by cleaning alone to 1.66 |
| a rim of four standard errors, beyond the last pixel only | that seed gives 1.03, 0.96 and 0.98 in three draws. But 2 of 80 new skies came to harm, both at half a pixel *inside*: 904000 from 6.28 to 6.66, and 904050 from 8.36 to 10.6 |
| **between the last two pixels too** | those two give 0.99 and 0.91 |
| **the survey of the corrected data keeps the first one's verdict**, made together with the last | with errors of 1 degree, seed 904056 at 0.2 pixels out goes from 18.0 to 2.37 |
| for any compact source | Gaussians of 1, 2 and 3 pixels went from 1.00, 1.21 and 1.20 to 1.34, 1.98 and 1.81 |
| **only if all lengths of baseline see 98% of its flux** | widths of 0.7 and 1 are left to the model. Those of 0.3 and 0.5 go from 1.01 and 1.04 to 0.98 and 1.00 |
| with a starting model too | that held the point already, and the error rose from 1.14 to 3.40. Such runs keep the old rim |

I had expected harm only beyond the last pixel. Moved 30 pixels inwards, the points of seeds 904000 and 904050 did none, so the edge was the cause there too.

## The result

`python -m benchmarks.edge_points` puts a point at ten offsets from 0.5 pixels inside to 1 beyond, on edges and corners. Nothing was tuned on these seeds. The first three rows ran before the rule of 98%.

| seeds | errors of phase | harm | within 1.5 times the true gains' error |
|---|---|---|---|
| 904300 to 904339 | none | 0 | 40 of 40 |
| 904340 to 904359 | 1 degree | 0 | 20 of 20 |
| 904360 to 904379 | 15 degrees | 0 | 14 of 20 |
| 904400 to 904439 | none | 0 | 40 of 40 |

Large errors leave a place too uncertain for this rule. The six misses lie from 0.5 pixels inside to 0.05 beyond, and the worst goes from 64 to 17.4, where the true gains give 2.29. Seed 904374 stays at 548, against their 521, and was not traced.

## What is left

Cleaning fitted no [point between pixels](between-pixels.md) within seven of the edge, so one that was [one to seven pixels inside](bugs/bright-point-near-the-edge.md) was still held badly on few antennas.
The survey could take those too, but the model would then lack sources that lie wholly in the image.

Lopsided kernels were tried again, for points that are not on the last pixel. Of 48 plain cleans from seed 904200, with points 0.7 to 5.5 pixels inside, 11 became over 5% better.
But seed 904217 went from 6.7 to 31, and the self-calibration that they were meant to mend from 24 to 35, so they were not kept then. They [work now](cut-psf-and-edges.md) that two other faults are mended.
