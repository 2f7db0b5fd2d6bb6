# Gradual outliers, and each antenna's measured level

**Problem.** Three open bugs came from a cut, or from judging by too little. A residual on the threshold was imaged on one cluster and not on another. One neighbourhood cannot see a smooth burst, nor judge a row that has no neighbours. And a refinement judged an antenna's noise by its misfit, which a delay or missing sky raises too.

## Shares

Every rule became an excess that is 1 at its old threshold: the least of its conditions, and the greatest among rules. The share falls evenly from 1 at 0.8 to 0 at 1.2. So the samples under a half are those that the cut rejected, and the export of an older run marks what it did, apart from the order of redundant baselines.
The export of a newer run [carries the shares in its residuals](bugs/export-cannot-hold-shares.md).
The walk along a burst became a recurrence of minima and maxima.

Student's weights were considered and not built. An image keeps an outlier's weight, so a share under 1 for ordinary noise would lower the residual and dim every uncleaned source.

## Levels

A refinement sums the logarithm of each row's median residual by antenna and interval, and by quarter octave of length. They travel with the gains: 8 bytes a solution, and a short list.

- A burst raises all of an antenna's baselines, and a ridge of sky only a few. A row must be high now, and its antenna must have been loud then, so a gain that has since been solved hides nothing.
- Each level is kept with and without the weights, and both must be high. Otherwise a night whose weights have another scale would be rejected whole.
- The first form compared with the geometric mean, which a long burst raises. A smooth burst of 30 sigma left 2.4 times the noise. Against the median of the antennas and intervals it leaves under 1.7, and with no levels over 3.
- A lone row is judged by its length's level alone only if the model has grown from the measured one (`levels_hold`). A final clean that starts again would otherwise lose every lone row.

`data/levels.py` and the rule for sudden bursts stay, since a first pass and a run without gains have no levels. So the source grew.

**For [one native sweep](one-sweep.md).** The first loop over a block gives residuals and row medians. Everything between the loops works on rows alone, and the levels are known before the chunk is read. It gives each row a limit, two caps and a factor. The second loop needs one clipped ramp for each sample, in place of a comparison.
In NumPy, correcting, rejecting and summing took 166 to 215 ns a sample in chunks of 146 channels, against 161 to 212 before, and 183 to 237 against 266 to 477 with 32. Those are five runs each on a busy machine, and show only that it is not much slower.

## Flags

The signal that takes back a flag now rises with the antenna's measured variance. That replaces a cut at three times the usual misfit, its exception for delays, and the difference between `solve` and self-calibration.
These are the shares flagged, with 24 antennas and four refinements, as means of four seeds that had no part in the design.

| dead antennas, loudness, noise in Jy | dead: plain solve | 111f88ec | now | sound: plain solve | 111f88ec | now |
|---|---|---|---|---|---|---|
| 14, 5, 3 | 79% | 74% | 79% | 45% | 38% | 32% |
| 14, 3, 10 | 79% | 78% | 78% | 53% | 52% | 48% |
| the same, with a model that moves | 79% | 49% | 78% | 53% | 30% | 48% |
| 6, 2, 10 | 71% | 58% | 70% | 29% | 1% | 2% |
| none, 25 | | | | 61% | 16% | 16% |

With large delays and noise the solve was stuck. Each interval had two to five unflagged antennas, too few to solve, and the flagged ones were reset to 1 in every pass. Now a flagged gain keeps its best delay, and its signal is judged less what that choice adds by chance.

| antennas, delay in ns, noise in Jy | flagged at 111f88ec | now | rms phase error of the rest, in radians | now |
|---|---|---|---|---|
| 7, 2, 2 | 8% | 4% | 0.38 | 0.39 |
| 12, 2, 3, with three dead | 17% | 1% | 0.30 | 0.24 |
| 12, 2, 5 | 27% | 3% | 0.78 | 0.41 |

- With no condition, an array of dead antennas fitted its own noise: 32 to 81 of 192 phases were unflagged after ten passes, against 26 to 47.
- Asking that the flagged antennas' mean peak pass chance never let the search begin, since the delays inflate the noise.
- Asking that their neighbouring parts of the band be correlated did both jobs: 26 to 47 again.
- The older weights for flagged partners then added nothing (1% flagged either way), and are gone.

## Whole runs

These are the errors of self-calibrated images, in sigmas, with 20 antennas, 40 dumps, 16 channels and 15 degrees of errors. The bursts add 15 times the noise. Each is one sky, which had no part in the design.

| burst | chunks sorted in uv, before | after | a chunk for each dump, before | after |
|---|---|---|---|---|
| none | 1.00 | 1.00 | 1.00 | 1.00 |
| one dump | 0.99 | 0.99 | 2.72 | 0.99 |
| nine dumps | 3.96 | 0.97 | 7.24 | 0.94 |
| smooth, over about as many | 5.06 | 1.16 | 5.17 | 1.14 |

Self-calibration ran on 183 random skies, with and without these changes and [the rule for narrow errors](bugs/antennas-own-narrow-errors-pass-for-a-line.md), before there was a survey of the sky. They were seeds 7000 to 7079, those up to 7499 with a line, a flare or interference, and three known hard ones. Four more took too long to restore, and were left out.
In 180 the image's error was within 5%, and its geometric mean rose by 0.5%. These skies have no long bursts, so that shows only what the change costs.

| seed | error before, in sigmas | after | |
|---|---|---|---|
| 7000 | 24.3 | 22.3 | a line |
| 7047 | 59 | 127 | cleaning diverges in both, a round apart. 111f88ec gave 132 |
| 7517 | 5.7 | 7.9 | a line and a flare. The last refinement's phases differ, for a reason that was not found |

Seed 33069, which is a test, came to harm. Its gains had always followed a flare. Rejecting more of the flare let its cycles reach the noise, and so the judge kept them.
Allowing for the noise that outliers take with them did not help. Resetting random, brightening gains in any loud interval did, but also undid a true glitch. They are now reset only if the misfit of the kept rows is high too.

| residual in mJy/beam: Briggs 0, at most 512 pixels | before | after, without [the bounds on noise](noise-at-ingest.md) |
|---|---|---|
| `m87`, with 30 degrees of errors | 1.045 | 1.048 |
| `hd142b9` | 5.48 | 5.39 |
| `hd142b9`, with 30 degrees of errors | 5.68 | 5.75 |
| `hd142b9`, with 8 antennas | 12.6 | 10.2 |

With those bounds, `m87` stayed at 0.929 and `uvceti` went from 382 to 381. `lwa` gets no gains, and did not change.

## Replaced tests

- `test_the_rounding_of_the_model_changes_no_outlier` compared flags, which no rule can keep. It now compares the residuals and the solve's weights.
- `test_any_long_burst_is_rejected` and the test of a lone row that only a model can tell moved to `tests/science/test_loudness.py`, and make two passes. One pass cannot do it: another test wants the same burst kept while a wrong gain could explain it. They now also want the sound rows kept. The bursts are on a two-dimensional array, where they were on an east-west one.
- The audit applies the shares, and has lost its allowance for samples on the threshold. It cannot see `levels_hold`, so an image must match one of its two values.

**Review.** With the survey, seed 7517 has an error of 5.54 sigmas, where 111f88ec has 5.68 and the true gains 5.50. Its line and flare are now in the model while gains are solved. The cause of the 7.9 was not looked for.

**Extreme weights.** With weights of 2^-140 or 2^120, a self-calibration differed by up to 2e-4 from that with weights of 1. Shares rounded the tiny weights, and logarithms
of levels lost digits in single precision. A solve now brings such weights all the way to 1 first, by a power of four, and the images agree to 1e-6 again.

## The rules in detail

`--outliers X` rejects interference that nobody has flagged. A row's **level** is the median size of its weighted residuals.

| an outlier is | and is left out of |
|---|---|
| a sample X times above its row's level, and that of rows of similar length | images and gains |
| a row X times above its neighbours, both in length and in the uv plane | images; gains too if it is 2.5 times the model, which no wrong gain explains |
| a burst of four dumps or more that has a sudden edge, and is 2.5 times the model | images and gains |
| a row X times above the usual level at its length, if the last refinement found one of its antennas X times too loud in that interval | images; in gains it counts by the inverse of its variance |

On an east-west array, a jet makes every antenna loud while the fan beam lies along it. There, the last rule also needs a sudden edge, a rough spectrum or 2.5 times the model.

Rows are compared within one **neighbourhood**: a chunk, halved until it spans about 290 by 290 uv cells. Above 16,384 pixels that grows with the image, to 1,700 by 1,700 at 65,536. No plan cuts one, so outliers do not depend on the cluster.
Chunks that were pushed in time order can leave a row with fewer than 31 neighbours. It is then also compared with its whole chunk's stored data and, in self-calibration, with the last refinement's levels.

## Neighbourhoods

Rows are compared within one **neighbourhood**, which is a chunk or a compact part of one. No plan cuts a neighbourhood, so outliers depend neither on the cluster nor on a fault.
