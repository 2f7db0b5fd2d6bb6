# Fewer passes in a self-calibration

**The problem.** The true run rehearsed at 2.3 hours, and its disks bound it. The mid-size run took 43 s in 32 steps. On 64 machines every thinned pass and round cost 15 to 70 s, however few its visibilities. So whole steps had to go.
[An independent check](promises-with-the-index.md) had also seen seven runs of eight give up [the one read](wider-sample.md), and nobody knew why.

## Why large arrays fell back

There were two causes, and neither fall-back was needed.

**A sample of two chunks.** Those runs had 72 chunks: nine regions of the uv plane, in eight blocks of channels. They were thinned 36 times, so seven regions were missing. Up to eleven passes made a model that fitted the other two.
The wider sample's first residual was then 15 to 46 times its noise, which the run took for a galaxy's holes. But that sample had none: the read that followed found the same rms to 3%.
A large array's first sample now keeps 32 chunks, or a third of the data. One of those skies went from 43 steps and 8.8 reads to 29 steps and 6.0. Small data read more of themselves in each thinned pass, and data with over 2,000 chunks are thinned as before.

**Errors that a sample cannot prove.** A first solve must reach a significance of 10, or the run cleans all the data without gains, and never thins again. With 25 degrees of error, two faint galaxies reached 6 on their samples, and took 16 reads.
Such a solve is now repeated on the wider sample, where the cycles stay if that proves the errors. `galaxy` 9414 went from 16.3 reads to 5.8. This asks no less than a run that does not thin.

Bright galaxies still solve in every read. With four blocks of channels, a quarter of the chunks sees each region of the uv plane at one frequency. We suspect that this leaves their spectra free, and did not test it.

## A galaxy's model is made again

A larger first sample let `galaxy` 9434 prove its errors, and so keep the thinned cycles that it used to give up. That halved its reads, but its error rose from 1.02 to 1.15, and its faint sources lost 13%.
The sample's model was wrong in its holes. Solves on all the data took a part of that into the gains, while the rounds removed the rest only slowly.
So a run whose wider sample shows holes now cleans all the data from their dirty image, with the sample's gains and no solve, as deeply as it had cleaned the sample. It then solves in every read. That takes fewer reads too.

| error, faint sum and reads | 9434, 640 antennas | 9437, 520 | 9438, 300 |
|---|---|---|---|
| going on from the sample's model | 1.15, -13.2%, 11.0 | 2.41, +0.8%, 12.3 | 1.40, -1.8%, 8.8 |
| the same, and then beginning the final clean again | 1.03, -13.1%, 16.0 | | |
| **a new model before any solve** | 1.03, +1.7%, 8.0 | 1.03, +0.4%, 10.3 | 1.08, +0.7%, 7.8 |

The last still has an artefact of 59 sigma. A branch, a run with a given model and one with a limit on reads keep their models.
`galaxy` 9403, with one dump, does not take this path. Its error is 6.1, where 31a3362e3 has 7.5 and 513317c5 has 6.7, and it was not traced.

## What went

| change | why it is safe |
|---|---|
| The last thinned round is skipped if its residual is within 1.1 times the noise and the gains are still, and so is the pass after it. | The next cycle begins by cleaning that same residual. |
| After a sample of 32 chunks or more, the first wider pass searches the sky and makes its whole step. If its residual is at the noise, no second follows. | The second had only changed the gains by a fifth of their noise. After a damped step, 9% of the first sample's variance would stay in them. |
| A run with no dirty image of all its data, and over 2,000 visibilities a pixel, gives each sample a density of its own. | Those images only steer. The density of all the data is made once, with the gains' flags. With fewer visibilities, two short densities cost as much as they may save. |
| The one read does not fill the nodes' caches. | Only deltas follow, and the PSF has cached their weights. A run that must read again fills the caches then. |

## The mid-size run

In three turns on 32 quiet cores, cc8947bf6 took **35.9, 32.9 and 33.2 s**, and its parent 46.1, 44.0 and 40.7. The first of those had a busy host. Seeds 9451 to 9453 met every aim under both, at 1.01 times the noise.
The table is of the last pair. Leaving out the thinned pass saved 2.5 s, and the second wider one 4.2.

| steps | seconds before | now | GB read now | the least that is needed |
|---|---|---|---|---|
| density, PSF and dirty image | 4.3 | 3.8 | 4.9 | all three, while the dirty image is a product. That PSF gives only its beam |
| the sample's PSF, dirty image and survey | 1.6 | 1.5 | 0.15 | the survey, 0.9 s |
| thinned passes | 7.7 | 5.8 | 0.55 | their streaming, 2.1 s |
| their rounds | 3.9 | 3.3 | | |
| the wider sample's PSF, passes and rounds | 9.4 | 5.2 | 0.95 | one pass, 1.9 s of streaming |
| the density and the PSF with the gains' flags | 1.7 | 1.8 | 2.1 | both, if the gains flag anything |
| the read | 3.3 | 3.2 | 2.7 | all |
| the delta, and two rounds | 3.4 | 3.6 | 1.1 | all but 0.2 s |
| outliers, suspected lines and restoring | 3.7 | 3.9 | 0.55 | their streaming, 1.5 s |
| between steps | 1.7 | 1.1 | | |

**The aim of 25 s was missed by this change alone.** Streaming is now 15 s of the 33. The rest is rounds, searches and the fitting of gains, on a few cores.

## M87

In three turns on four crowded cores, 513317c5 took 28.4, 32.2 and 37.9 s, and d48eec8df took 11.9, 22.7 and 16.2. That is twice as fast by the medians, and 1.4 times in the worst pair.
Both made 53 steps, and their residuals and fluxes agree to seven digits. So none of that gain is the schedule's.

## The true run

One rehearsal of 500 nodes at f98e82dfa gave **1.91 hours**, with no screens, small runs or ingest. Its roofline is 1.37 hours without planning and the export.

| steps | [seconds before](wider-sample.md#the-true-run) | now | TB read | roofline, s | what changed |
|---|---|---|---|---|---|
| planning | 235 | 233 | | | |
| the first sample's passes | 815 | 798 | 70 | 500 | two passes fewer and a density more. The new recording has dearer solves |
| the wider sample's | 754 | 563 | 110 | 400 | one pass fewer, and a density more |
| rounds and restoring | 842 | 548 | | | one round fewer. The rest comes from [quicker rounds](packed-tiles.md) |
| densities of all the data | 1,321 | 853 | 200 | 830 | one for two |
| the PSF | 507 | 509 | 200 | 470 | |
| the read | 2,638 | 1,992 | 600 | 1,910 | no filling of the caches. The cores now bind it |
| the delta | 857 | 910 | 200 | 830 | |
| the export | 470 | 468 | | | |

Every round is charged as the recording's first, which took three quarters of their mean, so this may be 130 s too low. The decisions are still those of a sky of 26 sources.
A run that must read again was not rehearsed. Its second read now fills the caches, and by the earlier figures it takes about 3.4 hours.

**What stands in the way** is the read and the delta, which are 42% of the run and are bound by the cores, and then the density and the PSF, which are 20% and are bound by the disks.

## Other skies

Each ran once in one process, with 1e7 to 4e7 visibilities and up to 10% interference. A cell has the error over the thermal noise, the error of the faint sources' sum, the steps and the reads.
Those from 9431 on were run only after the rules had been chosen. Some of the earlier ones lacked the later changes.

| seed | antennas | 31a3362e3 | now |
|---|---|---|---|
| 9404, with a limit on reads | 560 | 1.11, -4.5%, 37, 2.3 | 1.06, -0.5%, 31, 2.5 |
| 9411, `galaxy` | 520 | 1.01, -1.5%, 61, 16.1 | 1.02, +2.7%, 35, 6.6 |
| 9412 | 700 | 1.01, +2.9%, 34, 2.8 | 1.01, +4.4%, 31, 3.0 |
| 9413 | 300 | 1.02, +8.6%, 35, 3.8 | 1.01, +9.3%, 31, 4.0 |
| 9414, `galaxy` | 600 | 1.00, -0.3%, 44, 16.2 | 1.01, -0.3%, 39, 5.8 |
| 9415 | 900 | 1.02, -5.1%, 34, 2.6 | 1.02, -9.2%, 29, 3.0 |
| 9416, `stations` | 450 | 1.02, -1.6%, 33, 3.6 | 1.02, -2.9%, 31, 3.4 |
| 9421, with its samples' own densities | 800 | 1.04, +0.1%, 37, 2.0 | 1.03, +0.7%, 38, 2.0 |
| 9422, likewise | 400 | 0.92, -1.5%, 48, 2.1 | 0.93, -8.1%, 31, 2.2 |
| 9431 | 600 | 1.01, -1.4%, 28, 3.0 | 1.01, -0.9%, 28, 3.2 |
| 9432 | 800 | 1.01, -2.0%, 32, 2.8 | 1.01, -2.5%, 29, 3.1 |
| 9433 | 520 | 1.00, -4.9%, 32, 3.0 | 1.00, -1.6%, 29, 3.3 |
| 9435 | 280 | 0.98, -1.2%, 42, 15.2 | 0.98, -3.4%, 39, 8.4 |
| 9436 | 1,000 | 1.01, +5.0%, 30, 2.7 | 1.01, +7.7%, 27, 2.8 |

The faint sums differ by 0.2% on average, with a scatter of 3%. Seed 9415 now misses the aim for diffuse flux, with -11% for -1%, and was not traced. [Ten similar skies](review-of-bands-and-new-features.md#the-diffuse-flux-of-seed-9415) show no such loss.

## Not done

| idea | why not |
|---|---|
| the PSF within the read | It would save 500 s of the true run's disks, but adds to a pass that the cores now bind, and doubles its facets' memory. |
| the first cycles on a smaller or coarser image | A smaller one leaves sources outside, and a coarser one leaves the distant antennas unsolved. Neither was tried. |
| a wider pass that only solves | The read's round would then stop at 2 sigmas, and need a second delta. Not tried. |
| leaving out M87's second clean | Its gains are 0.1 degrees, and 19 of its 53 steps repeat cleaning alone. A rule for that needs the trial of harm. |
