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

These are one batch of each of four true units, with 131,072 points, weighted by what each stands for. The machine was busy, and each is one run.

| ns a visibility | all the data | thinned 64 times | roofline, for all the data |
|---|---|---|---|
| making squares, at 3.3 ms each | 18 | 159 | 6, at 1.1 ms, which is what one takes with 16 points |
| taps | 25 | 39 | 10, at two vectors' multiply-adds in each cycle |
| steps to channels | 3 | 3 | 2 |
| **applying** | **46** | **201** | |
| a gradient, besides its own squares | 36 | 52 | |

The taps alone gain 4 to 8 times, a square's cell 3 times, and the batch the rest. The aim of 40 is missed. Half of the taps' time is in gathering, whose loads all cross lines of the second-level cache. Two thirds of a square's is in spreading the points.
Parting neighbouring points, so that they do not wait for each other's pixels, gained nothing that we could measure.

The error against a direct sum is 0.4% of the effect at 3 and 10 degrees, and 0.7% at 30, where the worst row has 1.9%.

## Memory

Screens take their memory from the cache of the gains: a table too large to be kept whole keeps 16 MiB of tiles. At first that left out their sums in flight. The broadest unit then took 0.93 of a gridder for 0.86, no plan fitted, and planning had not ended after 12 minutes. With 160 MiB less for any chain, it takes 0.87, and the true run was planned with screens in 5 minutes of a shared core.
A row's sums still take 920 bytes more. A sample must show that a chunk of 190,000 rows would fit, which it only just does without those. So such a run is accepted as if it had no screens, and the worker that plans it tries them first.
If they do not fit, the run says so and goes on without them. They are given up before the model's spectrum is.
