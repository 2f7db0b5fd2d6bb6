# Self-calibration diverged on a steady, crowded sky

State: fixed. That a crowded sky of few dumps can end above the noise is a stated limit. Found by: an independent review, on arrays that were larger than any in [the trial of harm](../no-harm-trial.md).

**How it showed.** With 40 points on 128 antennas, the residual fell to 3.5 times the noise, and rose again once there were directions. The run gave up its gains, and ended at 5.7 times the noise.
Of the first 16 crowded skies of the trial, three diverged, and one of those ended at 24 times.

**Cause.** Each part of the sky, which is a direction or the rest, was fitted with the others held still. A baseline that does not resolve the distance between two parts shows each the other's error too.
The normal matrix among the parts, scaled to a diagonal of 1, says how many times over they then correct one error. On the skies that diverged its largest eigenvalue was 2 to 4, and on one that did not it was 1.4.
A step is 0.7 of what is asked, both ends of a baseline take it, and cleaning takes its own share of the same residual. So the error changed its sign and grew.

If a share c of the antennas lie in a core, that eigenvalue is about 1 + c (parts - 1), however many antennas there are. It is as large for an antenna far outside the core, since that sees the same overlap with a phase on each part.

**Fix.** A pass sums that matrix for each antenna and interval, from a few channels of each row (`solving/overlaps.py`). Mixtures of the parts whose eigenvalue L is over 1 take the whole sky's step, and 1 / (2 L - 1) of what that leaves. Other mixtures are as they were.

A second fault showed on the way. The last cycle is meant to end above the noise only after two stalls, but a stall in its first round ended it at once. One sky ended at 2.05 times the noise for that, and now at 1.3.

## What was tried

The figures are the noise of the empty sky over the thermal noise, on four hard ones of the first 16 crowded skies. Each is one run, and trivial changes move them by about 0.15.

| step | seed 0 | 1 | 3 | 15 | |
|---|---|---|---|---|---|
| as at 513317c5 | 3.3 | 24 | 3.8 | 7.6 | |
| divided by the whole sky's power over the sum of the parts' | 1.30 | 1.12 | 4.4 | 1.85 | It needs no new sums. But one bright source hides the overlap of the others, and seed 3 still diverged |
| 1 / L of each mixture | 1.17 | 1.16 | 1.05 | 1.40 | The residual of seed 15 swung from round to round, and seed 3 took 17 reads for 9 |
| 1 / (2 L - 1), in 47d6d70a | 1.32 | 1.20 | 0.99 | 1.76 | It slowed the common gains too, so the model kept more of their errors. A cored array of 27 was 18% noisier over five draws |
| **that, beyond the whole sky's step** | 1.24 | 1.41 | 1.01 | 1.50 | That array is 5% noisier |
| the same with 1 / (3 L - 2) | 1.23 | 1.27 | 0.96 | 1.53 | No clear gain, and a direction's true errors would settle more slowly |
| no directions | 1.06 | 1.36 | 1.00 | 1.19 | These skies need none |

Only the first row had cleaning that followed the noise down. With 32 directions, the chosen step gave 1.15, 0.97 and 1.60 on seeds 1, 3 and 15.

| wrong guess | what happened |
|---|---|
| The matrix should have the weights of the solve, which keep loud rows down | A step changes every row, however it is weighted. Beside a flare on ten antennas the correction came out several times too large, and the run ended at 40 times the noise |
| The steps can be mixed after each part's mean scale is taken out | The scale of a remnant of the sky then passed for an error in the dump of a flare, and gave a direction 3 radians |
| Small mixtures may be lengthened too, up to twice | Seeds 1 and 15 swung by a third of their residual in each round |
| Eigenvalues under 1.25 or 1.5 can be left alone | It gained nothing on the crowded skies |
| A step of 0.5 for 0.7 would end the swings | Those of seed 1 stayed. They are cleaning's, and it has them with the true gains too |

Three runs with a transmitter on 14 to 27 antennas passed or failed their tests by turns under these variants. They lie that near their limits.

## Measured

Both sets of seeds were drawn once, after the last change to the step.

| skies | diverged | within 1.3 times the noise | range |
|---|---|---|---|
| 40 points, 12 dumps, 128 to 200 antennas, seeds 700 to 719 | none | 20 of 20 | 0.93 to 1.04 |
| `benchmarks.no_harm 5000 5020 --crowded` | none | 18 of 20 | 0.93 to 3.25 |
| the same at 513317c5 | 5 | 15 of 20 | 0.93 to 15.4 |

No crowded sky is worse than at 513317c5, and seven are better. But only 12 of the 20 have a whole error within 1.5 times the true gains', for 11 before. Most of the others have true errors of amplitude, and bright fluxes that are 0.3 to 1.4% off.

**The two misses** have two dumps, over 430 antennas, and sources that fill 128 pixels. Their residuals reach the noise, but the model has taken a part of the gains' errors.
Where a core's wide beam makes the sources run together, cleaning stalls on a shut mask even with the true gains, as on seed 9.

| image's error in its emptiest tenth, over the thermal noise | seed 5007 | seed 5010 |
|---|---|---|
| 513317c5 | 15.0, diverged | 6.4, with its gains given up |
| with the fix above | 3.25 | 1.48 |
| and with no directions | 4.77 | |
| and with the last cycle made to run for 24 solves | 3.55 | 1.13 |
| the true gains | 1.06 | 0.99 |

So the true gains share neither miss. Seed 5010's last cycle ended at one rise of its residual, from 2.7 to 3.1 times the noise, while its amplitudes were still settling. It reports 1.21 times the noise, and so gives no warning.
More solves do nothing for seed 5007. Its beam is 25 pixels wide, so the image has about 25 beams for 41 points, and its emptiest tenth reaches 190 sigma. Nine tenths of its errors of phase are steady, and the model and the gains share them at no cost to the residual. Its fluxes are 0.5% off.
Such an image has no negative pixels, so its noise cannot be measured, and the thermal noise was reported in silence. A run with gains now warns that sources fill its image.

## Small runs that diverged

**With a faint variable source.** Two multiscale runs on 128 pixels had diverged in earlier trials, whose skies were not kept. Of eight new ones, with 40 points on 32 antennas, two diverge without the fix above, and none with it.
Ten with 14 points diverged in neither case. So the cause was probably the same, but that is not proved.

**A core with a step of 20% each way**, on a Y of 128 antennas, only seemed to diverge. The noise rose 3.3 times just as a solve first gave the core a light curve, and the run went back before any residual had that curve.
Such a solve now gets one more round. The core keeps 0.99 of its step for 0.30, at 1.39 times the noise for 2.68. Four new skies of that kind never showed the rise, and are unchanged.

**Two points on 20 cored antennas** had a cause of their own. If they are under 24 pixels apart they share their gains, and the rest of the sky is only what their points leave: 4e-5 of the power in one sky.
That remnant's step is the sources' own error, a hundred times enlarged. The solver took the difference for gains of the sources' own, gave them no say, and let the common gains follow the remnant, to errors of 36%.
A lone direction now sets the common gains if the rest has under 3e-4 of its precision. Of eight such skies, two had risen to 5 and 9 times the noise, and now end at 1.05 and 0.99. Twenty new pairs were then run once. None diverged, and 18 end within 1.3 times the noise; the others at 1.32 and 1.43. One of the first eight stays at 2.5.

## What the fix broke at first

**Beside a line or a flare, it made the gains diverge.** The matrix counts the rest of the sky at its whole power, with any line in it, but the solve weights that line down.
In `benchmarks.no_harm 5550028 5550029` the rest had 21 times the sky's power in the matrix, and 0.012 in its own step. That step is mostly noise, and it went into the directions' steps 40 times too large, which tripled them.
Each part's step now enters the mixtures with the power that measured it, relative to the part that kept the most. The correction is still divided by the whole power, so it errs on the small side.

| the image's error, in units of the noise | with no limit on the steps | with the first limit | now |
|---|---|---|---|
| seed 5550028 | 1.00 | 1.52, with no gains | 1.01 |
| seed 7000 | 1.35 | 2.61 | 1.38 |
| seed 7011 | 1.53 | 1.79, with no gains | 1.53 |
| a line among loud interference, on 14 antennas | 1.45 | 11.06 | 2.29 |

None of the first 16 crowded skies then diverged, and seeds 0, 1, 3 and 15 ended at 1.17, 1.28, 1.00 and 1.48.
On seed 9, which cannot be cleaned, the judge keeps harmful gains by chance: in 3 of 4 draws of the noise, for 1 of 4 with the first limit and 3 of 4 at 513317c5.

**A source with 75 degrees of its own phases lost 16% of the sky's flux.** Such phases raise the noise by which they are judged, so a solve believes them only narrowly, and the shorter steps put that off by one pass.
The residual had stalled by then, and the last cycle ended with gains that no residual had used. It now goes on while a solve doubles the mean square of the directions' phases, if the residual is over 1.3 times the thermal noise.
Of ten such runs, two had errors of 18, and now have 2.8. The others are at 2.5 to 5.7. At 513317c5 nine were at 2.4 to 5.2, and one gave up at 26.

**Seed 1 later ended on a swing of cleaning**, at 1.80 times the noise. Its rms had risen while its robust noise stood still, and that counted as the floor. More solves alone made it 2.01, since a round at the floor cleans nothing.
A residual whose rms has just risen, to 1.3 times both noises, is now no floor, and the cycle goes on while the gains are still. It ends at 1.16, and two other draws of its noise at 1.06 and 1.24.

**The line among loud interference failed once more.** After later changes to the search for flares, one draw of the noise in ten ended at 3.44, with 0.126 Jy for 0.1.
The line is mostly rejected, and what is left of it becomes a direction. That direction then gets a false flare in one dump, which grows from 0.15 to 0.65 Jy and spoils the gains.
Refusing hosts that most intervals show at under half their model did not help, since this one is at 0.54. The threshold was not moved to fit it.
The rises came only in the three dumps that had interference. There the limit on outliers is higher, and the line gets through. So an interval that has lost a tenth of its weight now counts as loud, and a new flare in it must account for its residuals. That draw gives 1.45, as in 513317c5.
A true flare that is fainter than the residuals is therefore not found in such an interval. That cost was not measured.

Still open: a shortened step is judged against the noise of a whole one, so overlapping directions need somewhat larger errors before they get gains at all.

**Cost.** The sums of a refinement have (1 + directions)² more columns: 263 for 182 with eight directions, and a plan reserves 791 for 350. With 32 it reserves 2,711 for 686. The time was not measured on a true unit.

**Tests.** `tests/science/test_crowded_skies.py`, `test_no_harm.py::test_a_source_that_its_own_phases_dim_for_a_while_is_not_taken_for_a_flare`, and `tests/workflows/test_refining.py::test_a_stall_in_its_first_round_does_not_end_the_last_cycle`.

## The three misses of the last trial

[That trial](../no-harm-trial.md#after-the-fixes-for-crowded-skies) left three crowded skies untraced. One was a defect. Errors below are the image's, in units of the noise.

**Seed 34086022 kept what its model had fitted to a sample.** Its four channels are one block, so thinning could only leave out whole parts of the uv plane, and kept 13 of 47. The sample's PSF had sidelobes of 0.42, where that of all the data has 0.11.
The cycle on all the data brought the residual to the noise, and so the final clean went on from that model. But what a sample with holes puts into a model lies partly where no baseline does, and no residual shows it. The gains were good.

| seed 34086022 | error | reads |
|---|---|---|
| cleaning alone; the true gains | 2.36; 1.72 | |
| 513317c5, which gave up its gains in four draws of the noise | 2.19 to 2.36 | 26 to 42 |
| as found, in two draws | 2.83; and 2.29, with its gains given up | 15 to 16 |
| with chunks cut smaller, so that the sample had 25, 50 and 100 parts | 2.33; 2.36, given up; 1.98 | 15 |
| not thinned | 1.77 | 13 |
| the cycle on all the data begun with no model, in two draws | 1.87; and 2.29, given up | 16 to 17 |
| **the same gains, and a final clean that begins again**, in four draws | 1.88 to 1.92 | 19 to 20 |

A final clean already began again if the errors were not clear and the model had Gaussians, as it has in any band that is over 4% wide. It now does so if that model saw a sample too, unless the gains are judged on the sample.
So only thinned runs in narrow bands with slight errors change, and they pay about four reads. The test is `test_crowded_skies.py::test_the_image_keeps_nothing_that_was_fitted_to_the_holes_of_a_sample`.

We first meant not to thin such data at all. Fourteen other crowded skies, whose samples had 8 to 17 parts, were run both ways. Without thinning, eight had a lower error and six a higher one, by factors of up to 2.5 and 2.0, and they made 16 reads for 20.
Seed 5007 ended at 11 times the noise, for the 3.25 above. That is no clear gain, so thinning is as it was, and a sky with clear errors still keeps its sample's model. A fifteenth, seed 161, is so confused that cleaning finds no source, with the true gains and at 513317c5 too.

**Seed 34086031 did not diverge.** A refinement moved the sky to its true place, and the next residual was 1.4 times the noise until the model had followed. The round that followed it brought the rms to 0.78 of the noise.
The trial takes a cycle's levels from its rounds, each of which measures the residual *before* it, so it saw the rise and not the fall. Four draws end at 0.96 to 0.98 times the noise, with errors of 2.78 to 2.89, whether or not they count as diverged.
One pass is wasted there, since a peak of 11 sigma that has just appeared passes for one that will not fall. The trial's measure was left as it is.

**Seed 34086012 stalls, and is better than at 513317c5.** Its first solve is not clear, so its cycles go on from cleaning alone, whose twelve rounds have fitted the errors to 0.7 of the noise. The trial counts that as the level from which it rose.
What then stays is the residual's mean, which changes its sign in each round: +2.9, -2.2, +2.4 and -2.4 times the noise. Cleaning overshoots that mean with the true gains too: -5.2, +3.8, +0.7 and -1.4. The directions' amplitudes keep the swing up, since it dies without them or with the gains held still.
The final clean begins again, so the swing does not reach the image. But it ends the cycle while the gains are still slowly taking back what the model had absorbed, which with two dumps is much.

| seed 34086012 | noise over thermal | error |
|---|---|---|
| 513317c5 | 2.05 | 3.15 |
| now, in two draws | 1.51, 1.43 | 2.94, 2.96 |
| not thinned | 1.41 | 2.80 |
| no directions | 1.37 | 2.73 |
| twelve solves in place of five | 1.27 | 2.59 |
| the true gains | 1.17 | 1.26 to 1.40 |

No one change comes near the true gains' error, so this is the limit that seeds 5007 and 5010 met, and it stays. The run warns that its noise is 1.4 times the thermal noise.

## New seeds

Seeds 77053100 to 77053123 were run with `--crowded` at 52bc8463e. None came to harm, 20 ended within 1.3 times the noise, and only 10 within 1.5 times the true gains' error.
The first 19 were also run at the session's start, and their errors agree within about 3%.

Seed 77053102 diverges at both, gives up good gains, and ends at 7.9 times the noise, with a warning. Its rms rose in `model-3-3`. Seed 77053121 ends at 288 times the noise after three reads, and is as bad with the true gains. Both are traced below.

### Seed 77053102: the PSF's pedestal was cut off

What rose was the residual's mean, which changed its sign in each round: -8, +20, -20, +19 and -22 times the noise, while its scatter fell. It went on with the gains held still, so it was cleaning's.
The [continued PSF](../cut-psf-and-edges.md) relies on a transform that would be negative without its far parts. Many short baselines make a transform that is well above 0 either way, so the continuation added next to nothing.
A flat model's image was then 350 by the minor cycles and 462 in truth, and the worst of the 25 smoothest shapes was taken 1.7 times. The mean level of the rim of a PSF on a pedestal is now carried on as 1 / distance, as a density of 1 / |u| would have it, before its transform is clipped.

These are the most by which a round overshoots any smooth shape, against a true PSF of twice the width.

| beyond the edge | this seed | nine other crowded skies | 13 small arrays on a pedestal | this seed's noise over thermal, in each draw |
|---|---|---|---|---|
| zeros, as before | 1.57 | 1.25 to 1.42 | 1.18 to 1.95 | 7.9 |
| **the rim's mean, as 1 / distance** | 1.20 | 1.09 to 1.34 | 1.13 to 1.56 | 1.12, 0.97, 1.05, 1.37, 1.01, 1.46 |
| the same, as 1 / distance² | 1.13 | 1.10 to 1.33 | 1.12 to 1.48 | 1.06, 1.88, 1.06, 1.09, 1.01, 1.15 |
| each pixel of the rim, along its ray | 1.29 | 1.03 to 1.07 | 1.13 to 2.38 | 1.06, 0.97 |

The last was built first, but would swing for ever on one small array, and a flare on an east-west array failed its test. The seed now keeps its gains in all six draws, after 13 to 16 reads for 39.

**What is left.** The two draws over 1.3 end on a swing of the mean by two or three times the noise, which does not grow. The trial counts the worse of them as diverged.
It begins when amplitudes are first applied, whose noise on the core's antennas moves that mean. The gains then take about 0.7 of it and cleaning about 1.2, from the same residual, and together that is nearly twice.
Clark's last sweep overshoots it even by its own PSF, since its patch lacks the pedestal.

We then printed the mean after every sweep. It changes its sign in most of them, by about two times the noise, and does so with the true gains too. It never grows: the dirty image's mean is 550 times the noise, and the worst draw's residual ends with an rms of 1.2.
Three ways to stop it were tried. Figures are the empty sky's noise over the thermal noise, and the reads.

| a sweep on a pedestal | the worst draw | the true gains | mean of six draws |
|---|---|---|---|
| as it is | 1.47, 14 | 1.12, 8 | 1.15, 14.5 |
| scales its positive and negative components apart, for the least misfit to the data | 1.46, 14 | 1.12, 8 | |
| the same, for the least residual | 1.58, 28 | 1.21, 8 | |
| cleans heights that are lowered by the pedestal of what it will find (bf9266799) | 1.34, 16 | 1.19, 9 | 1.14, 18.2 |

The first fails since few baselines see the mean, so the misfit hardly depends on it. The second stalls. The third does end the swings within a round, but the gains still move the mean by up to five times the noise between rounds, and it gains nothing in the mean. None was kept.

So this draw counts as diverged only because its last cycle ends at 1.5 times its lowest rms, on one such swing. Its whole error is 2.01, where the other five have 1.70 to 1.93, and 1.19 for 1.09 to 1.17 once the sky's place, scale and level are fitted.
None of [40 new crowded skies](../no-harm-trial.md#after-the-schedule-of-one-read) diverges, where seven do at 513317c5.

### Seed 77053121: too few beams

Its beam is 29 pixels wide, so the image has about 20 beams for 69 points. The dirty image has no empty sky, its scatter passes for noise, and nothing is five such sigmas high. So nothing is cleaned.

| with the true gains | error of the emptiest tenth, over the noise |
|---|---|
| ours | about 288 |
| WSClean, `-auto-mask 5 -auto-threshold 1 -multiscale` | 132 |
| WSClean, `-auto-threshold 3` | 280 |
| WSClean, told the true noise by `-threshold` | 196, with its residual at 1.6 times the noise |

So no threshold mends it, since such data do not hold the sky. The defect was the run's word that no source was bright enough. A clean that finds nothing, in an image with no pixel a sigma below 0, now says that sources fill it, and what to do.
Both of its remedies work on this sky, with its errors of gain: Briggs' weights of 0 end at 0.95 times the noise, and twice the size at 1.35.
