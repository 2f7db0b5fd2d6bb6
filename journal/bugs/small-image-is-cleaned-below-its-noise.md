# Cleaning followed the noise down

State: fixed. Found by: the trials of light curves for faint sources, and an independent review of commit 513317c5.

**How it showed.** With `--auto-mask 5 --auto-threshold 1`, cleans of 40 points on 128 pixels left a third of the thermal noise, and with 30 major cycles to 0.7 sigmas they left 2%. Self-calibrations on 200 antennas did the same.
The run reported that residual's noise as the image's, and a dynamic range to match. Nothing warned of it.

**Cause.** Cleaning within the mask lowers the residual's noise, the mask and the threshold were multiples of that, and the mask grows by two pixels in each round. The only guard needed 16,384 pixels both in the mask and beside the model.

**What was tried first.** Two attempts ended a clean once its noise was under 0.6 of the thermal noise, and a third put a floor under it.

| attempt | result |
|---|---|
| it must also have reached its automatic threshold | Under high sidelobes no round goes so deep. The long cleans still left 2 to 6% |
| its threshold must be as low as that share of the thermal noise asks | Two of three self-calibrations ended at half of the noise, and the third at 12% |
| no noise counts as under 0.9 of the thermal noise | It gave up good gains on sky 800184, as told below |

All three trust the thermal noise, which [can be 100 times too high](interference-counted-as-thermal.md), or unknown.

**What stays when noise is fitted.** The restored image gets back what the model takes. Its median deviation is useless in a crowded field, but the pixels below 0 hold hardly any sky. In units of the true noise, on 40 points and 30 antennas:

| round | 3 | 5 | 6 | 8 | 12 | 18 |
|---|---|---|---|---|---|---|
| the residual's median deviation | 13.1 | 1.69 | 1.19 | 0.70 | 0.36 | 0.05 |
| the restored image's | 21.8 | 5.48 | 4.59 | 4.51 | 4.57 | 4.71 |
| that of its negative pixels | 5.18 | 1.22 | 1.01 | 1.01 | 1.04 | 1.13 |

Measured about 0 on 200 antennas with a dense core, the last figure swung from 0.08 to 1.77, because the residual's mean swings. So it is measured about the residual's median. The lesser of the two sides is taken, for absorption and for Q, U and V.

**Fix.** All cleans, of single images, of planes and in self-calibration, go through `choose_minor_cycle_limits`.

- The noise that masks and thresholds multiply is no less than the lower of the thermal noise and the restored image's. With the thermal noise right, 30 times too high and absent, the sky above ends with the same error of 1.04. This replaces the rule that runs with a given model had.
- A residual below that floor counts as settled, if no peak passes 7.5 sigmas and the two estimates are within a factor of 1.5. Without that condition, sidelobes once made the restored image seem 10% noisier than the residual in the third round, and a clean with no thermal noise ended at 10 times the truth.
- A settled residual that is under 0.8 of the thermal noise and 0.95 of the restored image's is cleaned only to 3 sigmas. Without this, residuals of 0.59, 0.56 and 0.69 were 0.45, 0.41 and 0.54, with thresholds of 0.5 and 0.3 and with an `--mgain` of 0.5.
  It first asked for 0.8 of the floor. That hardly ever held, since on few antennas the restored image's figure falls too, to as little as 0.71.
- A finished run reports the restored image's noise. Where noise was fitted, that alone gave 0.84 to 1.05 of a right thermal noise, so a thermal noise of up to 1.5 times as much takes its place. The residual's own is `residual_noise`.
- Errors of gain count too. With phases of 4 degrees, a plain clean has an error of 4.5 and leaves a residual of 0.99. It reported 0.91, and now reports 3.8. A self-calibration warns by that figure as well.

The restored image's noise alone, with no thermal noise above it, would also stop a clean from fitting errors of gain. It was not built, because emission of both signs that fills an image would then stay uncleaned.

**The judge.** On sky 800184, true gains lower the image's error from 1.45 to 0.94. With the floor at 0.9, the clean with gains ended at 0.841 and cleaning alone at 0.857, short of the 2% that the judge asks. Two cleans that end at one floor differ only by chance, and the new floor passed only because the rival ended a round sooner.
The gains had reached the noise sooner, with 0.90 after four rounds against 1.02. So the judge now compares every round that is at the noise, and not only the last. With that, the floor at 0.9 keeps the gains too.

One more test then failed by chance. From a user's model, far above the noise, gains that were all 1 ended at 0.148 against 0.153 and were kept, where they had ended at 0.160. Such a clean has a head start, so gains of 1 are no longer credited with it.

**Results.** Twenty crowded skies were drawn after the last change, with seeds 772001 to 772020, 25 to 80 points on 128 pixels, and 20 to 200 antennas. Half were self-calibrated.

| | before | now |
|---|---|---|
| the residual's median deviation, over the thermal noise | | 0.71 to 0.90 |
| its rms | | 0.72 to 0.92, and one of 1.14 |
| the reported noise | | 1.00 to 1.05 |
| self-calibration of 40 points on 200 antennas: rms, reported noise, reads | 0.12, 0.15, 36 | 0.77, 1.00, 21 |
| the same on 512 pixels, and on 520 antennas: rms, reported noise | | 0.96, 1.00; 0.77, 1.00 |

Two earlier sets of twenty, each before a further change, gave an rms of 0.66 to 0.92, but for three skies that stayed above the noise, as told under "What remains". Of ten in the first set that were only cleaned, five had ended at 0.09 to 0.21, and the ten images' errors changed by -7 to +2%.

The next figures are from before the rule of 0.95 and the condition on settling. In 60 skies of the trial of harm, the calibrated images' errors rose by 0.2% in the mean, the reads fell from 16.0 to 15.0, and the three rates were the same. Ten deep skies had the same errors and fluxes.

With every change, the four real observations kept their residuals and fluxes within 0.1%, but for the plain clean of UV Ceti, at +1.4% and -1.5%.

**What the fix broke at first.** It took every negative pixel of Stokes I for an error, so [a review](../review-of-wrong-answers.md#the-floor) found a false warning on a sky of both signs. On new skies of 20 positive and 20 negative points it was far worse than the review's 1.69.

Each side's sources of over 10 sigmas are now left out, with a beam around them. Clipping the pixels alone would not do: by arithmetic, their wings below 5 sigmas leave a third too much. That mended all but two skies of 14, whose beams of over 20 pixels left no empty sky, and which still reported 63 and 225 times the noise.
So if the highest peak of one sign passes a quarter of the other's, the image is treated as Q, U and V are. These are eight further skies, on 128 or 256 pixels and 30 to 60 antennas.

| over the thermal noise | seven flawless skies | one with phase errors of 4 degrees |
|---|---|---|
| the true error | 1.02 to 1.07 | 1.44 |
| reported before | 1.17 to 15.7 | 3.04 |
| reported now | 0.99 to 1.01 | 1.00 |

The last column is the cost: under a sky of both signs, errors that the model has absorbed go unreported, as they did at 513317c5. Three skies of one sign, with such errors, report what they did.

**What remains.**

- A threshold of under 1 sigma still asks for noise to be fitted, and left 0.56 to 0.59 of it. The reported noise is the image's.
- If one source fills the image and the thermal noise is also far too high, both estimates are. With 30 times, such a clean ended after three rounds, with an error of 58 in place of 49. In six crowded skies with it absent or 10 times too high, errors changed by -5 to +10%, and in four not at all.
- A thermal noise that is up to 1.5 times too high is reported as a crowded image's noise. One that is far too low lowers the floor with it. One that is far too high can still raise `least_noise`, and so the catalogue's threshold.
- With natural weights on a Y of 128 antennas, the residual's mean swings from round to round by up to 3 sigmas, as it did before. A median deviation does not see that, so two skies with errors of 2.8 and 3.1 reported 1.3. Their `rms` shows it.

**Test.** `tests/science/test_noise_floor.py`, and in `tests/workflows/test_comparison.py`, `test_cleans_that_end_at_one_floor_are_judged_by_which_came_there_first`. The expected failure that the first replaces asked for 0.4 of the noise, and this asks for 0.6.

**Cost.** Three more medians of each box in each round. Under Briggs weights, a clean that fitted the noise also smoothed it with the restoring beam, so such images were up to a fifth quieter between their sources than they now are.
