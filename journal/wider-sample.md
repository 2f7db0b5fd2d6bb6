# A wider sample in place of repairs

**The problem.** A large array solved on a thin sample, [read all its data once](deltas.md), and asked afterwards whether the gains had been good enough. That failed in three ways.

- The sample's noise stayed in the gains, and added 7 to 9% to the noise of 3 images in 20. No test could see that. So only vast data accepted it, and other runs solved on all the data and read them again, which cost them more than 513317c5's schedule.
- A sample is a choice of chunks, and so has holes in the uv plane. The first read's peak was 4 to 200 times the sample's, and deltas on all the data did the work that a sample should have done.
- The check came after the deep clean, when [the model had absorbed the errors](bugs/a-repair-swings-the-sky.md).

**How much data the gains need.** An antenna's gain has as many baselines as there are antennas, so thinning by k adds about 4 k / antennas to the image's variance. The factor is from those three skies, which had a dynamic range of 3e4. At 3e3 the gains are shrunk, and add less.
Thinning by antennas / 128 therefore adds 1.5% to the noise, which is the scatter between seeds. That is a quarter of the data for 600 antennas, and a fifteenth for the true run.

## The schedule

[Later changes](fewer-passes.md) have shortened it.

1. The first cycles use the thin sample, as before.
2. The last cleans and solves on the wider one, until its residual is within a tenth of its thermal noise, or has stalled, and the gains are still.
   It gives up at once if its first residual is over 8 times that noise, since the read then proved noisier than the wider sample on seven skies of nine. A sample of under a quarter of the data is allowed more in proportion. That pass and its round are then left out.
3. One exact read follows. If its rms is above the wider sample's, that had holes too, and the cycle goes on to solve in every read.
4. Otherwise deltas finish the clean. A residual that stays over 1.04 times the thermal noise also sends it on to solve in every read. Above 512 antennas the limit is 1.1, at which 513317c5 stopped too.

This serves every array of 256 antennas or more, whatever its size or its limit on reads.

| not chosen | why |
|---|---|
| gathering the solver's sums in the exact read | It adds a fifth to that read. At a high dynamic range its answer is always that the thin sample's gains are too noisy, so a second read would always follow. |
| deciding by a solve's `change_significance` | It weighs the common gains by the sky that no direction holds. With nine directions, a change of 0.5% that doubled the residual had a significance of 0.14. The residual's rms decides instead. |
| a delta for the gains' change | The product of that change and the noise is left over, and passes 1e-6 below a dynamic range of about 1e4. |
| leaving the wider sample at the first sign of a varying source | Its first residual is far above the noise, and two skies of 13 showed such a sign falsely. The last solve decides. |

## What it let go

A wider sample leaves less for the steps on either side of it. The seconds are of one core, for `dishes` 8101 with 600 antennas and 1.2e7 visibilities, from single runs on a crowded machine.

| change | what it saves there | why it is safe |
|---|---|---|
| The thin cycles end once their residual is within 1.3 times its noise. | three major cycles of nine | The first residual of the wider sample is 1.3 to 4 times its noise in any case. |
| The first wider pass does not search for sources, lines or flares, and a second always follows. | 2.5 s of finishing | That residual is mostly the thin sample's errors, and the search took them for lines. |
| One delta is enough if the round before it has cleaned to within 1.25 times the thermal noise. | 3.5 s, which is 0.6 of the read | [Faint sources are too bright](faint-fluxes.md) only if a round stops at about 2 sigmas. The first round used to stop there, since it began from a peak of a hundred. |
| Suspected lines are tested before the image is restored, and on the wider sample. | one restoring, and three quarters of a read | A line that is confirmed is still cleaned on all the data. |
| A variable source that only the thin sample shows does not end this schedule. | nothing there. `dishes` 8116 went from 5.3 reads to 3.1 | The wider sample's last solve must be free of it. |

## Galaxies

Their shortest baselines are few, and no sample of chunks has them all. So every galaxy that we tried ended by solving in every read, and the only question is what the attempt costs it.
The cells have the error over the thermal noise, and in brackets the reads. The skies have 520 antennas and one dump.

| | 8102 | 8113 | 8114 |
|---|---|---|---|
| 513317c5 | 1.07 (8.8) | 1.08 (7.8) | 1.08 (9.8) |
| today's code with no wider sample | 1.07 (8.8) | 1.08 (7.7) | 1.09 (9.7) |
| settling on the wider sample, and then the usual rule for ending | 1.13 (9.2) | 1.16 (7.9) | 1.10 (7.9) |
| the same, with no round skipped while the rms is falling | 1.07 (11.2) | 1.11 (9.9) | 1.09 (8.9) |
| giving up after one wider pass, but keeping its round | 1.12 (8.3) | 1.12 (7.9) | 1.10 (8.8) |
| **giving up, and leaving that round out** | 1.07 (9.3) | 1.08 (7.9) | |

We first blamed the rule for ending, since those runs stopped while their residuals were falling. But one round on a sample with holes does the harm by itself, and later rounds take it out only slowly.
A run that has kept such rounds therefore ends only after two stalls.

The rule for ending was at fault too, on [a sky of points](bugs/a-repair-swings-the-sky.md). It took a peak of 12 sigmas to be stuck, while the rms fell by a fifth in each round, and the image was 6% noisier for it. A large array that solves in every read no longer does that.

## Beside the release

These are the skies that read their data once. Each ran once in one process, with 1e7 to 4e7 visibilities and up to 10% interference. The first ten were run while the rules were being chosen, and not again after the last changes, which concern runs that read again. The last three are a fair trial.
A cell has the error over the thermal noise, the error of the faint sources' sum, and the reads, which include the dirty image's.

| seed | antennas | 513317c5 | now |
|---|---|---|---|
| 8101 | 600 | 1.04, none, 5.6 | 1.04, none, 3.4 |
| 8103 | 400 | 0.98, -3.1%, 5.8 | 1.01, -5.4%, 3.6 |
| 8104 | 700 | 1.78, none, 6.6 | 1.73, none, 3.1 |
| 8106, `stations` | 450 | 1.00, -1.8%, 6.6 | 1.00, -1.9%, 3.7 |
| 8108 | 1,000 | 1.01, +0.1%, 5.6 | 1.01, -0.4%, 2.9 |
| 8109 | 530 | 1.00, none, 4.6 | 1.00, none, 3.2 |
| 8112 | 640 | 1.01, -19.9%, 5.6 | 1.02, -20.4%, 3.3 |
| 8116 | 600 | 1.04, +2.5%, 4.3 | 1.04, +0.1%, 3.1 |
| 8117 | 900 | 1.01, +0.9%, 5.4 | 1.03, -0.3%, 2.6 |
| 8118 | 520 | 1.00, -0.6%, 5.6 | 1.01, -0.6%, 3.4 |
| 8131 | 560 | 1.00, +1.8%, 4.7 | 1.00, +0.8%, 3.0 |
| 8132 | 420 | 1.01, +1.2%, 10.1 | 1.02, +0.8%, 4.1 |
| 8133 | 800 | 1.05, -1.0%, 5.8 | 1.07, -2.0%, 3.2 |

**Faint sums are 0.9% lower than the release's on average, and none is higher.** [Deeper cleaning](faint-fluxes.md) is known to do that. To see whether the sample adds to it, we ran three skies with all the data as their wider sample.
The sample changed their sums by -2.4%, -0.4% and +1.7%, which shows no bias but could hide one of that size. It raised their errors by 0.02, 0.01 and 0.06.

Two skies with a Gaussian of 20 pixels had 100% and 103% of its flux in the model, where the release had 87% and 97%. Two with a flare and one with a variable source were no worse. One with a faint line was found to have it, but its noise was 1.07 for 1.01.

**That is within the scatter between skies.** The sky was not kept, so we drew five with ten points and a line of three channels, on 265 to 318 antennas with two dumps and 128 channels. Each cell has the empty sky's noise over the thermal noise, and the reads.

| seed | 61844000 | 001 | 002 | 003 | 004 | mean |
|---|---|---|---|---|---|---|
| 513317c5 | 1.00, 6.5 | 1.35, 8.9 | 1.00, 12.6 | 1.23, 12.5 | 1.01, 6.5 | 1.12, 9.4 |
| 5b2dad866 | 1.00, 5.4 | 1.14, 8.2 | 1.07, 8.8 | 1.03, 6.7 | 1.01, 5.9 | 1.05, 7.0 |

Seed 002 shows how it happens, and has 0.99 without its line. The line makes the samples' residuals noisy, so the run goes on to solve on all the data. The residual of that very pass is within a tenth of the thermal noise, so the run ends, and never uses those gains.
Making it use them (09875a618) gave 0.98, but in 18.8 reads, since the run then also began its final clean again and compared it with cleaning alone. That would cost every run that falls back a read or more, and was taken out.

The whole image's error was higher than the release's on four of the five, by 3 to 8% on three and by half on seed 000. On seed 002 most of its excess over the noise is a shift of the whole sky. A large array keeps the place that its first sample gives the sky, which is the likely cause; seed 000 was not taken apart.

**One sky was worse at first.** `dishes` 8111 has 300 antennas and `--max-reads 6`, and had an error of 1.65 for 1.44. All of the excess is in rings around its brightest source, which the two runs left a tenth of a pixel apart, and which both restore badly. Another seed had 2.05 for 2.31. With the final rules the first has 1.38.
At first its wider passes also took every spare read, so they now leave three.

**Not mended.** Under a limit on reads, the gains of `galaxy` 8110 are given up on the thin sample, as in the release, and its error is 8.0.

## The true run

This is one rehearsal of 500 nodes, with no screens and no small runs. It came to 2.57 hours, of which the export took 0.35. A faster export has since made that 0.13, and the whole 2.3.

| steps | count | estimated seconds | what limits them |
|---|---|---|---|
| planning | | 235 | one core |
| densities | 2 | 1,321 | disks |
| thin passes, with their PSF, survey and outliers | 9 | 815 | cores, and the model's hosts |
| wider passes, with their PSF and the suspects | 4 | 754 | cores and disks |
| rounds and restoring | 12 | 842 | the hosts |
| the PSF | 1 | 507 | disks |
| the read, with its shares | 1 | 2,638 | disks |
| the delta | 1 | 857 | cores. Another rehearsal gave 693 |

A read that also solves takes 1,581 s from the nodes' caches. A run that must read again has two of those and another read, but no delta, which makes about 3.6 hours. That last read and its test of suspects were not rehearsed, and count as 1,581 and 500 s.
The decisions are those of a recorded sky of 26 sources. A million will need more rounds, and a trial with screens had to read again.

**The roofline** is 1.7 hours, and the disks alone need 1.5. The weights are read four times besides the read, so the next gains are there. Giving the samples densities of their own would spare one of those, which is about 300 s after their own cost. That was not built.
A delta could not take the coarsest kernel even with its whole allowance, since the recorded change is 0.4% of the dirty image's rms.
