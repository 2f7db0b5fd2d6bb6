# Screens on vast images

**The problem.** The true run had no [screens](screens.md). Applying one cost 116 to 2,700 ns a visibility on its units, and 400 to 17,000 on thinned ones, where the aim was 40. Their memory also made its admission take nine minutes.
The cost had three parts. Each point gathered 16 by 16 by 4 cells, a square of cells took 6 ms to make, and each chunk made its own squares, of which it used little.

## Options

| option | |
|---|---|
| Read the model's own towers, or add to the transform's steps | Both depend on the plan, so the effect would differ between clusters by a part in a thousand. Not built |
| For each row, a direct sum over the sources by their delays | It needs no cells, and costs thinned data no more. But we estimated 2.4 ns for each source and row, which allows 15,000 points at 40 ns, and the model would have to be reduced to those. Rows of few channels would still need taps. Not built |
| Cells in half precision | It would halve the gathering, but a rounding that falls differently on two processors would be 30 times larger. Not built |
| **Slanted frames, made natively, for many chunks at once** | The list of pixels and the solve stay as they were |

## What changed

**A long ray has its steps on the cells.** There are 32 frames, one for each eighth of slope along each axis. A frame's cells lie along its slope, as closely as a ray needs its steps. So a step gathers one line of 16 cells from 4 planes, and the taps along the ray are a filter on the steps.
The taps are then a fit in l + slope m + tilt (n - 1). The prototype had a table of fits for that. Here the nodes are moved instead, so one fit for each frame is exact for every ray. Rays that are short, steep or have few channels keep the upright frame.

**Squares are made natively**, by the FFT that the transform has, and a slanted one is 672 by 160 cells, as a wedge of rays is. **A batch of chunks shares them.** A unit's coordinates are known before it is read, so the steps of 128 MiB of rows are made square by square. Gradients wait for a batch in the same way.

We counted the squares for a million visibilities on eight drawn units of each plan, before building any of it:

| cells, without their margins | all the data, in batches of 3e7 steps | in whole units | thinned |
|---|---|---|---|
| **650 by 144** | 4.7 | 2.5 | 61 |
| 310 by 144 | 8.3 | 4.6 | 111 |
| 650 by 64 | 9.0 | 4.9 | 116 |
| 310 by 64 | 15.9 | 9.0 | 208 |

Smaller squares waste hardly less, and each must spread all the points again.

## Measured

[Squares are now made eight at a time](squares-eight-at-a-time.md), and that page has the present costs.

**On six whole true units, screens add 67 ns a visibility to a read's 71**, by `python -m benchmarks.true_pass --only ResidualWithShares` with `--screens` and without. That is one pair on a busy machine, and it misses the aim of 40.

The parts below came out lower, since they left out the sparsest units. They are one batch of each of four, with 131,072 points, weighted by what each stands for. The machine was busy, and each is one run.

| ns a visibility | all the data | thinned 64 times | roofline, for all the data |
|---|---|---|---|
| making squares, at 3.3 ms each | 18 | 159 | 6, at 1.1 ms, which is what one takes with 16 points |
| taps | 25 | 39 | 10, at two vectors' multiply-adds in each cycle |
| steps to channels | 3 | 3 | 2 |
| **applying** | **46** | **201** | |
| a gradient, besides its own squares | 36 | 52 | |

The taps took 100 to 220 ns before, so they alone gain 4 to 8 times. What the native squares and the batch each gain by themselves was not measured. Half of the taps' time is in gathering, whose loads all cross lines of the second-level cache. Two thirds of a square's is in spreading the points.
Parting neighbouring points, so that they do not wait for each other's pixels, gained nothing that we could measure.

The error against a direct sum is 0.4% of the effect at 3 and 10 degrees, and 0.7% at 30, where the worst row has 1.9%.

## Memory

Screens take their memory from the cache of the gains: a table too large to be kept whole keeps 16 MiB of tiles. At first that left out their sums in flight. The broadest unit then took 0.93 of a gridder for 0.86, no plan fitted, and planning had not ended after 12 minutes. With 160 MiB less for any chain, it takes 0.87, and the true run was planned with screens in 5 minutes of a shared core.
A row's sums still take 920 bytes more. A sample must show that a chunk of 190,000 rows would fit, which it only just does without those. So such a run is accepted as if it had no screens, and the worker that plans it tries them first.
If they do not fit, the run says so and goes on without them. They are given up before the model's spectrum is.

## Whole runs

These had a limit on reads, so that they were thinned and judged as vast data are. Each is one run, on two dumps.

| sky | what happened | residual over thermal | restored image |
|---|---|---|---|
| 1,000 antennas, 1,536 pixels, 200 points of about 1e4 sigma, 8 degrees | 13 solves on the sample and 4 on the wider one, one read and two deltas | 1.04 | not judged fairly, see below |
| 600 antennas, 1,024 pixels, 100 such points, 9.5 degrees | 15 and 4. The read and its deltas left 1.14, so it solved twice on all the data, and read them four times | 0.99 | **1.37 times the noise**, and fluxes within 0.7% |
| `dishes` with 2,000 antennas, 10 degrees, and 5 bright points near the middle | no screens were sought, and it read the data four times | 1.00 | 1.07, with an artefact of 51 sigma |

The second is the rehearsal's `--screens`, whose replay on the true plan reads the data five times. That has not been run to its end, so there is no figure in hours.
The second run's excess is rings around the points, and an earlier run of it, at 1.39, had 1.07 to 1.10 beyond 25 pixels from any. Their cause was not traced. The model may keep what it fitted before the screens were known, since such a run's final clean does not begin again.

[Halos](halos.md) has since traced both, and shows that the next paragraph was a wrong guess.

**A sample is too small for screens.** Each antenna has about 50 unknowns in each interval. Solving on one part in k should add about (antennas x intervals x unknowns x k) / (2 x beams) to the image's variance. That gives 0.35 for the second run, which had 0.33, but 0.5 for the first, which had far less once it was cleaned.
For the true run it gives 0.8, so expect that to solve on all its data too. Solving screens over longer intervals would mend this, and was not tried.

**An ionosphere moves each source**, by up to a quarter of a beam in two dumps. The judge took that for errors of 16 times the noise in the first run, and now lets each bright point move.

**Screens are sought only if the directions lose 0.1% of their peaks.** In the third run they lost 0.02%, since they lay close together, and so compact an array sees mostly refraction. With one solution interval no loss is measured at all.
