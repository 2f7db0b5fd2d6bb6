# One read, and then deltas

**The problem.** A self-calibration of the true run read all its data three times or more, and each read corrected them, searched them for outliers and solved for gains.
After the first, little changes but the model. A plain deep clean likewise read its data in each of about seven major cycles.

**The idea.** A residual is linear in the model. So the next is the last, less the image of the model's change, and that needs only coordinates and weights.

## What a delta needs

| need | how it is met | what was not chosen |
|---|---|---|
| the model's change | each facet subtracts the two models' tiles as it loads them | a step that stores the change, which is one more image and one more wait in each cycle |
| the sum | each facet adds the last residual's tile as it finishes | adding every delta to the read. A chain keeps fewer images, and its changes shrink |
| the outliers' shares | the read stores them, unit by unit, as gaps and float32 shares, compressed | the weights alone: in a prototype, faint flux came out low by the rejected share, up to 10% |
| their names, exactly once | a unit sends its objects' names to one facet, whose checkpoint holds them beside its pixels | a list in each tally, which every facet would copy for every unit |
| the thermal noise | it is the last read's. Deltas wait until the sky that is left adds under a tenth to a sample's power | |

Exports use the stored shares. Finding them again would need a second predict, of the model that the read had.

**The kernel.** A delta takes the coarsest kernel whose bound, times the size of the residual that was cleaned over that of the model's image, fits in half of what earlier deltas have left of 8e-7.
Both sizes are known before the pass, in both norms. The bounds are for a source in a corner, and a typical image is five times better, so no delta is checked afterwards or repeated.
The design allowed kernels five to six times as coarse, with such a check.

**Where it applies.** Deltas give the same residual as reads if no outliers are rejected, so any clean uses them whose passes cost more for their samples than for their pixels.
Judging the outliers once, and using the sample's gains, change the answer. Thinning by k adds about 2 k / antennas of the noise's variance for each term of a gain, so that schedule needs 256 antennas.

**Suspected lines** cost a whole read whenever a solve found some channels loud, which it did on most skies with interference. A run that reads once tests them on the sample that showed them.
In any other, that pass takes only the weights of the chunks that have none of those channels.

## When to read again

[A wider sample](wider-sample.md) has since replaced the check and the repairs.

A prototype repaired if the read's rms was over 5 times the thinned data's noise. That is a sign that the model was shallow, but not that it did harm, and it missed a sky with a dynamic range of 6e5.
The run now asks the data after two deltas, in two ways.

1. It solves on the sample again. That has the same noise as the last thinned solve, so all its change is due to the model. A significance over 1 is a change larger than the sample's noise has made.
2. It compares the residual with the thermal noise. One that is over 1.04 times that gets up to two more deltas while it falls, and then a repair.

The first alone was our guess, and it was wrong: on two of four skies the gains stood still although a repair helped. Figures are the image's error over the thermal noise, by `tests/support/true_sky.py`, with the reads in brackets.

| sky | check's significance | rms after two deltas | no repair | one repair | solving in every read |
|---|---|---|---|---|---|
| `galaxy` 7401, 300 antennas | 5.3 | 11.5 | 2.00 | 1.29 (3.4) | 1.11 (11.4) |
| `dishes` 7402, 530, 10% interference | 0.19 | 3.8 | 3.38 | 2.43 (4.4) | 2.25 (10.4) |
| `galaxy` 7403, 520 | 2.7 | 8.4 | 1.21 | 1.07 (3.5) | 1.22 (10.5) |
| `dishes` 7404, 400, dynamic range 1e5 | 0.07 | 1.24 | 1.29 | 1.06 (3.9) | 1.05 (8.8) |

Both tests were chosen on these four. The repair is a solve that makes no image and takes its whole step, a read, and two more deltas. It is repeated, up to three times, if the check had asked for it and the solve's significance is still over 10, or if the last repair lowered a high rms by a fifth.
Checking on the sample after each repair was a mistake. Gains from all the data differ from the sample's by its noise, so `stations` 7412 was repaired three times for nothing.

Three more mistakes showed on new skies.

| mistake | what happened | now |
|---|---|---|
| deciding by the last round's figures, which were of the residual before the last delta | `dishes` 7503 seemed to be at 1.44 times the noise, and was at 1.09 | each run of deltas ends with a round |
| taking a doubled peak after a repair for divergence | `galaxy` 7401 and 7403 dropped a repair, with a false warning. The first had an error of 1.32, and now 1.09 | new gains are judged by the noise, as in any cycle |
| trusting the two tests to show the sample's noise in the gains | at a dynamic range of 3e4, three skies had errors of 1.07, 1.11 and 1.12, for 0.99, 1.03 and 1.03 | see below |

**What one read costs.** Those three had thinned by 0.04 to 0.05 times their antennas, and the true run thins by 0.032 times. At a dynamic range of 3e3 there was no loss.
The check cannot see that noise, since it has the same, and the estimate of the thermal noise is a few percent uncertain. So only vast data, and runs with a limit on reads, accept it.
Any other run solves once on all the data, and reads them again if the change is significant. Seed 7503 then has 1.03 again, in as many reads as before deltas.

Forcing a round and a delta after every repair lowered the residuals of seeds 7503 and 7506, but not their errors, and was dropped.

## Thirty new skies

Seeds 7501 to 7530 are `dishes`, `stations` and `galaxy` on 256 pixels, with 300 to 700 antennas, one or two dumps, about 1e7 visibilities, and up to 10% interference. Each ran once, in one process, beside ed3e8ad1.
Twenty had a limit of 30 reads, and so took the path of vast data. The first fourteen were run while the rules above were still being chosen, so only the last sixteen are a fair trial.

| | twenty with a limit: ed3e8ad1 | now | ten without: ed3e8ad1 | now |
|---|---|---|---|---|
| meet every aim of `true_sky.py` | 12 | the same 12 | 7 | the same 7 |
| mean reads, the sample's included | 4.3 | 1.8 | 8.1 | 6.8 |
| CPU seconds of passes over all the data | 821 | 300 | 587 | 467 |
| of all the steps | 1,473 | 851 | 914 | 735 |
| error over ed3e8ad1's | | 17 within 2%; 1.07, 1.08, 1.09 | | 9 within 1%; 1.04 |

The seconds are from a crowded machine, and include the faster kernels and minor cycles of the same days. A delta took 0.35 to 0.6 of a read that only images, and a third of one that solves.
On the true plan's units, `benchmarks.true_pass` gave 102 ns for the read and 55 for a delta, which is about 0.4 of a pass that solves.
One of the twenty needed a repair. Those that needed none nearly all ended after two deltas. Of the four hard skies above, three now have errors of 1.09, 1.02 and 1.07, in 7.4, 5.5 and 3.9 reads.

**Exactness.** Against ducc, each delta of a plain clean at a dynamic range of 3e4 erred by 9e-9, where the bound that chose its kernel allowed up to 3.5e-7. So kernels could be coarser, given a check afterwards.

**Why eleven miss under both schedules.** Seven are `stations`, whose ionosphere moves each source by its own amount. One or two dumps cannot tell that from where the source lies, so the residual is at the noise and nothing warns.
Without the ionosphere, seeds 7508, 7517 and 7524 go from errors of 2.07, 6.59 and 1.68 to 1.02, 1.01 and 1.07.
In seeds 7506 and 7507 the worst pixels lie on the brightest sources, and are a few percent of them, under beams only 2.4 pixels wide. That may be the restoring of such narrow beams, but was not proved. Seed 7521 has its faint points 150% too bright, and was not traced.

## Not done

- The PSF and the second density are still passes of their own.
