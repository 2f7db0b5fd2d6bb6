# Self-calibration diverged on a steady, crowded sky

State: partly fixed. Found by: an independent review, on arrays that were larger than any in [the trial of harm](../no-harm-trial.md).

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
