# Directions by a carrier, and one sweep for a pass that only images

## The problem

The native sweep took 26 ns for each visibility of a full pass in the true run. Over half of that predicted the directions' points and gains at every channel, although across 32 channels a direction is all but one fringe.

## The carrier

A direction is now its first point's fringe times an envelope, which holds the other points, their spectra and the gain. The envelope is worked out at every 32nd channel, and is a cubic between those.

| option | verdict |
|---|---|
| a parabola through the ends and middle of each span, where a bound on the gain's slope allows | A prototype had this. Its bound left out the spectrum and the gain's curvature, and it allowed 3e-8 where a test demands 1e-8 |
| **a cubic through four nodes, where their own fourth differences allow** | Chosen. It has half the nodes, and errs by 2e-9 of the flux. A loose bound first makes sure that the nodes resolve the envelope |
| the solver's sums from each span's middle | The prototype's differed by 3e-3. They now come from a second cubic, and are as exact as before |

Each direction of each row decides for itself, so rough gains, wide groups, uneven channels and chunks of under 256 channels take the earlier path.

## No glimpse

Limits on outliers need every row's median, so a pass first swept every 16th channel, which took 3.6 ns because it fetched half of all the cache lines. A pass that makes no sums now sweeps first, and notes those channels, each row's sum of weights, and its peak. Only rows whose peak passes their limit are read again.

## Each row's work in Python

Chunks of 38 channels, as in a run of middle size, spend half their time outside our native code. A chunk's solutions were looked up twice and its neighbourhoods found twice, and bursts of four dumps were sought on tracks of three. Each is now done once, or not at all.
We did not write `_close_rows` in native code, as had been planned: it was 3% of those passes.

## What each gains

| ns for each visibility, when only imaging | before | after |
|---|---|---|
| the sweep of one true unit, with the carrier alone | 26.9 | 16.1 |
| and without the glimpse | 16.1 | 12.9 |
| the sweep of eight true units, with both | 26.4 | 12.1 |
| their noise, with the neighbourhoods once | 2.1 | 1.4 |
| their gains in NumPy, with the solutions once | 7.6 | 7.5 |
| a whole pass over chunks of 38 channels, under a profiler, with the changes in Python | 515 | 487 |

Each is one run on a crowded machine, and the first two lines were not side by side. The benchmark's directions have one point each, and the gain is greater for more.
With [one store](one-store.md), the whole exact pass fell from 141 ns to 98, which is 1.43 times where the aim was 1.6. Two thirds of what is left of the sweep is the common gain's exponential, the bandpass and copying.

**Through the service the gain was smaller.** We ran `calibrated_pass` once on 2,048 pixels, 2,000 channels and one dump, on two cores beside ed3e8ad10 on two others. Its last pass took 12.2 s for 15.3, with an error of 5e-8. The one before, which also solves, took 18.6 for 19.3.
We did not find out why. Its channels are eight times as wide as the true run's, so its envelopes may be too rough, and its rays too short to share a store.

## The planner's costs

A chain of gains now takes about 35 ns for each visibility and 5 ms for each chunk, where the planner charged 140 ns. `plan --selfcal` uses the new figures.
We also cut units by them, but the longest unit of a short pass on 4,000 cores was then 1.33 times the mean share, where a test allows 1.3. So units are cut as before.
