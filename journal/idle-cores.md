# Idle cores in a self-calibration

**The problem.** On four nodes of eight cores, the mid-size run took 64 s and kept 13 cores busy, and M87 took 24 s on little more than one.
`python -m benchmarks.selfcal_steps` printed every step's seconds, and showed where the cores stood idle at 2838dfd4.

| mid-size, s | | cores at work |
|---|---|---|
| nine passes over all the data | 22.5 | 27 |
| eleven thinned passes | 9.0 | 5 |
| finishing nine solves, the survey and the test of the outliers | 17.5 | 1 or 2 |
| finishing the other passes | 3.0 | 4 |
| minor cycles and restoring | 7.7 | 4 |
| loading, and between steps | 4.1 | |

One node of 32 cores took 105 s, since all its facets share one interpreter, and the image is then cleaned as one box.

**The roofline.** The run's 780 s of CPU would take 24 s on 32 cores. Its 36 steps also have a floor, of about 0.07 s between two of them and 0.1 s for the tiles that each must make durable.

## Threads, and what they cannot do

`system.threads.side_by_side` offers some items to a pool, and the caller does whatever no thread has begun. So it can nest, and never waits for a busy pool.
The caller cuts the work in a fixed way, and so the results have the same bits on any number of cores.
A facet of one box borrows its job's idle box threads, for each of which the plan has memory already. The first version [leaked](bugs/offers-keep-their-arrays.md). Gridders have no helpers.

A search has two helpers. It had seven when the runs below were timed, which passed the 400 MiB that a plan has for it. What the change costs in time was not measured. More helpers would need a larger plan, and small workers would then be refused.

| peak MiB, beyond the sample | no helpers | two | three | seven |
|---|---|---|---|---|
| the survey | 146 | 310 | 467 | 606 |
| the test of the outliers | 72 | 232 | 324 | 654 |
| a solve's searches | 205 | 257 | 277 | 411 |

| other way | why not |
|---|---|
| searches in child processes | not tried: the sample is 50 MB to pickle, and each child needs memory of its own |
| fits beside the next minor cycle | not tried: a run would need two steps at once |
| threads within a block's fit of the gains | tried, and removed. It took 0.32 s for 0.35, since it is thousands of short calls |
| a switch interval of 0.5 ms for the interpreter | one run each way on 32 cores showed no gain: M87 took 21 s for 18, and the host spoilt the mid-size pair |
| searching on another facet than the last, which waits for the bandpass's sums | not built: it changes the checkpoints of unfinished runs |

## Each change by itself

These are from replays of single steps on a crowded machine, unless they say 32 cores.

| change | gain |
|---|---|
| A unit's least length counts all its sets of subgrids. A plan's seconds are for one set, and this run has four | 31 thinned units for 6, with 27% more planned work. On 32 cores such a pass streams for 0.4 to 0.75 s, from 0.6 to 1.1 |
| A point's fit is one native sum for each step | 8 ms a fit, from 24 |
| Coarse images have a w-stacking of their own, with no plan | on one core nothing for a large sample, and 35 ms for 74 on M87. Threads share the planes |
| The images of lines and flares use the cleaning's FFT, and threads | 0.12 s for 0.21, for 48 channels on one core |
| The outliers' bins are searched side by side, ahead of their turn | on 32 cores, with the three rows above, their test finishes in 1.4 s for 2.3, and the survey in 1.8 for 2.5 |
| A patch's fit has its own derivatives | 14 ms for 30, with places that agree to 2e-7 pixels in the median |
| A facet's local maxima are found in large strips | 0.02 s for 0.22, on M87 |
| `scipy.stats` is not imported for a median | 1.3 s of M87's survey |
| Stacks of 3 x 3 systems are solved natively | a block's fit takes 0.35 s for 0.45. LAPACK's calls had also been slower in four threads than in one |
| A busy worker that holds little does not collect garbage | each collection held the interpreter for 25 to 70 ms, in nearly every step |
| A small facet's planes are read, finished and written side by side | not timed by itself |

## Whole runs on 32 cores

Each is one run on a fresh VM, with the same seed. The mid-size run also gained by [its new schedule](deltas.md) and by faster kernels, and those gains were not told apart from these.

| s | 2838dfd4 | with the units, the searches and the threads | with all the changes |
|---|---|---|---|
| mid-size | 64.2 | 50.8 | 45.7 with the shorter switch interval; 66.6 without, on a host that withheld 547 s |
| of which finishing | 20.5 | 15.1 | 14.0 |
| of which minor cycles | 6.4 | 8.4 | 7.5 |
| M87 | 24.0 | 19.2 | 18.4 |

M87's residual and flux kept their five printed digits. Replays of a minor cycle, a solve, the outliers' test and restoring gave the same bits with five helpers as with none. The minor cycle's model had the same bits as at 2838dfd4 too.

**The aims, of a third and a half of the release's time, were missed.** The minor cycles gained nothing that shows: their rounds differ under the new schedule, and a box is mostly short NumPy calls.
A solve that searches still finishes in 1.2 s, in three parts that wait for each other. The last units are pulled for 0.25 s, the first facet fits the gains for 0.45, and only then does the last facet begin its 0.5 s of searches.
Those could begin as soon as that facet has every unit. M87 spends a third of its time in the sweeps of boxes whose margins are eight times their cores, and about as much on passes that each last a fifth of a second.

## What the tests taught

Two tests of small arrays are decided by the last digits, and each undid a change.

- `np.vecdot` in place of `einsum` in a sweep's dot products made `Case.random(907026)` keep false gains. The `einsum` stays.
- A coarse image that is right to 0.5% moves a fit's start, and so its result by 1e-5. On `Case.random(903520)`, draw 1, that led to fluxes 76% off for 58%.
  With the earlier code, moving the start by 0.003 pixels gave errors of 52 to 162 sigmas in 13 tries, so that case has no steady answer. Images of up to 512 pixels now have a kernel that is right to 1e-4, which costs them little.
- A hand-written Levenberg-Marquardt fit of the patches was four times as fast again, and fitted as well (a mean misfit of 3.5% for both). But it failed that same case in 8 of 14 such tries, where SciPy's failed in 1 of 19, so SciPy's stays.
