# Steady errors of phase moved the sky

**The problem.** In any one dump, a shift of the sky is exactly a set of antenna phases. Steady errors hold some shift by chance, so the first model is out of place, and every solve agrees with it.
Only [the delays of a wide band](centring.md) could show that. [An independent review](replaced-tests.md#seeds-800213-and-33033) pointed out that a long track can too, since the phases of a shift turn with the Earth.

Without its flare, seed 33033 ended at 21.6 sigmas with a residual at the noise. Nine tenths of that was this shift: a source of 5 Jy lay a tenth of a beam out.

## The fit

The review's fit had two variances, steady and independent. Real errors also drift, and on a short track that fit would take a slow drift for a large shift.
So `refinement/turning.py` splits each antenna's phases into their mean and cosines in time, and weights each mode by the variance that the fit leaves in it. That spectrum is made never to rise, which pools like modes with no setting.

These are its errors over those of the plain fit, on 20 antennas and 60 intervals, from 60 draws of phases. `tests/science/test_turning.py` has such a trial.

| errors | 18 minutes | 2 hours | 9 hours |
|---|---|---|---|
| independent | 1.00 | 1.00 | 1.00 |
| half steady | 1.00 | 0.86 | 0.31 |
| steady, with 3% of noise | 0.31 | 0.04 | 0.01 |
| a random walk | 1.00 | 1.01 | 0.85 |
| smooth | 1.00 | 1.00 | 0.98 |
| steady, with a random walk | 0.99 | 0.58 | 0.22 |
| steady, with drifting tilts | 1.01 | 1.06 | 0.64 |

Two guards came from that trial, each measured alone.

| without | error over the plain fit's | with it |
|---|---|---|
| a variance of their own for tilts of the whole array | 2.4, for steady errors and drifting tilts on 40 antennas in 2 hours | 1.07 |
| a floor under the variances after the third mode | 2.3, for smooth errors on 6 antennas in 9 hours | 1.01 |

## When it moves the sky

A refinement moves the sky if the errors are over 6 degrees, and chance would give the fitted shift less than once in 20 times. The run then counts as centred, as it does after delays.
So its cycle goes on until the model has followed, and the judge allows for the shift. By the same test, the phases can overrule the delays. In any other case the run is as it was.

I wanted one estimator that acts in every solve, and did not get it. These were tried on up to 50 skies from seed 850000, with errors of 15 or 30 degrees on up to 30 antennas.

| design | result |
|---|---|
| Every solve takes out the fitted shift, until delays move the sky | The mean position went from 0.042 beams to 0.028, but 10 images were better and 10 worse. Delays that had spoken once, and wrongly, had the last word |
| One fit to the phases and the delays together | Better in 6 of 10, but seed 730120 swung ever wider, to 8.05 sigmas where cleaning alone has 6.69. Its delays overshoot while the model is following a move |
| Every solve takes it out, and phases can overrule delays | It broke three tests. In seed 800184 a move that began at 0.8 sigmas took the error from 0.95 to 1.55, above the 1.46 of cleaning alone |
| The same, but not for shifts under 0.03 beams | 800184 stayed at 1.57, and 820145 gave up its gains |
| **Only a significant shift is taken out** | below |

A move that is right on average is still wrong nearly half of the time when it is insignificant, and each such time is harm. The limit was chosen with seeds 800184 and 880078 in view.

| seed | error in sigmas: cleaning alone, before, after, true gains | position in beams: before, after, true gains |
|---|---|---|
| 33033 | 82.5, 28.2, 22.2, 22.1 | 0.13, 0.06, 0.06 |
| 33033 without its flare | 78.4, 21.6, 2.13, 1.13 | 0.10, 0.01, 0.00 |
| 910280 | 9.96, 4.93, 1.02, 0.97 | 0.10, 0.01, 0.00 |
| 910280 with [a flare and interference](sky-among-outliers.md) | 35.5, 35.5, 27.0, 30.1 | 0.07, 0.04, 0.03 |
| 840263 | 10.5, 10.5, 1.29, 1.13 | 0.08, 0.02, 0.00 |
| 820145 | 103, 103, 17.3, 1.40 | 0.04, 0.05, 0.00 |

The last three had given up their gains. In 840263 the judge had refused a shift that lay just over its limit.

## New seeds

59 skies from seed 851000, most with errors of 15 or 30 degrees and the rest with 4, were run once before the change and once after. Four of them had been seen with an earlier design.

| | position in beams: mean, rms, worst | harm beyond the true gains' | over 1.5 times the true gains' error | mean reads |
|---|---|---|---|---|
| before | 0.035, 0.053, 0.22 | 1 | 12 | 15.6 |
| after | 0.024, 0.034, 0.10 | 0 | 9 | 15.2 |

Nine images became over 5% better, and four worse. The worst was seed 851069, from 1.18 to 3.92 sigmas, where cleaning alone has 46. Seed 851032 went from 1.52 to 2.07, and 851122 from 1.61 to 2.19.

## Sources outside pulled the sky back

Seed 851069 and two of a later trial were worse with the fit, and all three have a source outside the image. The survey had placed it in the displaced sky, and no later step moves it.
So a move of the sky spoilt its subtraction, and the next solve, in which it is the brightest part, asked for the shift back. In seed 861059 the sky moved in every other solve, and ever farther.

Such a source now has no say in where the sky lies. The shift that it asks for stays in its own gains, unshrunk, and so does whatever shift is taken out of the common gains. In effect its place is fitted again in every solve. The two halves were not tried apart.

| seed | error in sigmas: before the fit, with it, now |
|---|---|
| 851069 | 1.18, 3.92, 1.49 |
| 861059 | 1.55, 3.01, 1.01 |
| 861075 | 1.38, 2.12, 1.38 |

The first 40 steady skies from seed 880100 with such a source and errors of 4 degrees or more were then run once before and once after. Nine became over 5% better, the best from 5.76 to 1.55, and the mean went from 1.87 to 1.73.
Two became worse, and were not traced: 880660 from 3.21 to 4.24, and 880112 from 2.62 to 2.95, where cleaning alone has 52 and 8.7. None came to harm.

## When phases and delays disagree

Seed 871081 went from 5.97 sigmas to 34.1 with the fit, and we guessed that it had found a false shift. Printing each solve's shifts beside those of the true gains showed that the fit was right and the delays were wrong.
With seven antennas in a line, the delays asked for several times each move back, and the sky swung by a fifth of a beam. The phases were against that by up to 39 sigmas. But they overruled only by a shift that was both significant and near, so the worst delays passed.

Four changes followed, each on top of the last. Figures are the image's error in sigmas.

| change | what it gained by itself |
|---|---|
| Phases refute delays however far those are out | 871081: 34.1 to 6.84 |
| But not delays that are over twice as sharp, by the same fit. In 881090, phases that were 3 sigmas out by chance had blocked the right delays in every solve | 881090: 14.7 to 2.24, and 903798: 7.33 to 2.65, both with a factor of 1. That factor took 903558 from 1.96 to 3.49, and 2 takes it back |
| A sky that has been moved follows a likelier place, even if the step is insignificant | 903497: 13.6 to 9.02 |
| If the antennas lie in a line, the first model's phases move nothing | 903497: 9.02 to 1.78, and 903991: 5.91 to 3.85. But 871081: 6.84 to 8.94, in 23 reads for 9 |

In 903991 the first solve showed a shift of 9.6 sigmas, where the true phases have 0.6. Its error was a tilt along the array that changed with time, probably from a source one beam from the brightest. The move turned that into a larger, steady tilt.
Each dump of such an array lies on its own line in uv, so the model absorbed the tilt, and no later solve saw it.
Waiting for the second model on every array failed: the later move raised the residual of 33033, its cycle was rolled back, and it went from 2.59 to 18.0.

The trial had 154 skies from seed 903000 with errors of 15 or 30 degrees, on east-west arrays or at most 20 antennas, each run once. With the first three changes, five of 124 became over 5% better and two worse, by 8% at most. The other 30 were run only with the first two, and did not change.
With all four, 11 of the 82 east-west skies became better and five worse: 903294 from 1.44 to 2.58, 903929 from 2.49 to 4.02, and the others by under 18%. Four of the better and one of the worse have flares, whose handling changed meanwhile.
Three of these seeds prompted changes, so the trial is no independent test of the last ones.

## Large tables

A table of over 16,384 gains is fitted in blocks of time, none of which sees the whole track. Each block now pools its solved phases into some of 32 parts of the track, and the same fit is made to all the pools (`refinement/pooled_track.py`).
The tiles are written by then, so the table records the shift, and the next solve takes it out. From then on the delays have no say, since they could otherwise undo each move. A shift that only the last solve finds is not applied.

The first 24 steady, unthinned skies from seed 883000 with errors of 15 or 30 degrees, at least 8 antennas and 9 dumps were run once before and once after, with `BLOCK_SOLUTIONS` lowered to give three blocks.
Ten became over 5% better, and none worse. The mean error went from 2.45 to 1.76 sigmas, that of seed 883243 from 13.2 to 3.09, and the mean reads from 12.2 to 12.9. No table of the real size was tried.
