# Restoring lines and flares

**The problem.** Each trial of new seeds found new harm beside a line or a flare. With that source subtracted, those runs had reached the noise. But the final clean put it back, and cleaned artefacts of 20 to 200 sigmas, whose scatter then decided by chance whether the image was worse than cleaning alone's.
Bright lines that seemed to have escaped the survey (seeds 553520, 553700, 553683 and 553712) had all been found, and put back likewise.

## What was chosen

The survey's lines and flares stay subtracted to the end, with or without gains. Each pass sums their fluxes by its imaging weights, in each sub-band, which gives the peak that its dirty image would have had. Restoring draws a point of that flux, and lists it.
What the point does not fit stays in the residual, is spared from the rejection of outliers, and is cleaned. The model image and the gains never hold the point, so subtracting a run leaves a line whole.
An export subtracts it too while it finds the run's outliers again, or it would flag the line.

No model now spreads a line over its sub-band, so the rule that spared those channels (`spread_by_model`) is gone.

| seed | error in sigmas: cleaning alone | before | after | true gains |
|---|---|---|---|---|
| 840229 | 2.88 | 3.69 | 2.21 | 2.88 |
| 555772, whose fluxes were 96% off, and are now 1.7% | 62.9 | 56.9 | 0.87 | 62.9 |
| 800213 | 20.7 | 22.0 | 1.38 | 21.1 |
| 554241 | 62.4 | 28.5 | 2.35 | 62.4 |
| 554376 | 20.8 | 21.2 | 6.12 | 19.6 |
| 33033 | 82.5 | 28.2 | 17.9 | 22.1 |
| 820061 | 213 | 200 | 56.5 | 208 |
| 840084 | 41.9 | 41.9 | 6.37 | 41.9 |
| 553520 | 37.5 | 37.5 | 1.01 | 37.5 |
| 553700 | 32.1 | 32.1 | 7.47 | 32.1 |
| 553683 | 62.5 | 62.5 | 2.24 | 62.5 |
| 553712 | 19.3 | 19.3 | 4.97 | 19.3 |

## A flare that cannot be placed

All the baselines of one dump of an east-west array lie on a line, so every place on a strip gives the same visibilities. A point would be a guess.
We drew the strip instead, with the fan beam's width, in the 26 such cases from seed 860000 to 860699. Each cell counts those with a harm that the true gains do not do.

| height of the strip, as a share of the flare's mean | harm to the fluxes | harm to the image |
|---|---|---|
| 0 | 10 | 0 |
| 0.5 | 2 | 3 |
| 1, which is its undeconvolved peak | 0 | 16 |

Cleaning builds the strip at [a quarter to three quarters](flux-of-lines-and-flares.md) of that height, so no fixed share is harmless. Such a flare is therefore still put back for the final clean, which then does just what it would do with the true gains. Any other line or flare stays subtracted.
So seed 840098 remains a miss: 24.4 sigmas by cleaning alone, 25.9 with gains, and 25.6 with the true ones. Its errors of phase dim the strip, and gains that restore the flare's flux must brighten all of it.
[A strip whose height is fitted](flares-on-strips.md) has since replaced this, and mends that seed.

## New seeds

    python -m benchmarks.no_harm 860000 860500 --only line flare

Of the 118 images, 69 became over 5% better, and 0 worse. The median error went from 5.93 to 1.75 sigmas, and the mean reads from 19.5 to 17.3.
The same five came to harm before and after. Four have a flare on an east-west array (860204, 860216, 860255 and 860405), and 860051 has a line that the survey misses, at errors of 30 degrees. Only 860216's harm is beyond the true gains': 24.5 sigmas by cleaning alone, 25.9 with gains and 25.4 with the true ones.
So the rate of harm on these seeds did not fall. They had also served to choose between the strips above.

In seeds 861000 to 861099, of all kinds, harm beyond the true gains' rose from one case to two. Seed 861029 has a source on the edge and no transient, and is as before: 1.23 sigmas by cleaning alone, and 1.66 with gains.
Seed 861056 is new: 0.97 by cleaning alone, and now 1.02. We blamed the line's one measurement on thinned data, but [cleaning gives the same error without the line](replaced-tests.md#misses-that-were-said-to-be-beyond-the-data).
