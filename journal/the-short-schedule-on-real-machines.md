# The short schedule on real machines

**The questions.** Behind an ionosphere, does the run on 24 machines now take under half of its [3,049 s](selfcal-behind-a-screen-on-32-machines.md#a-third-run-of-a-quarter-of-the-pixels), with no artefact over 50 sigma?
Is the run on 64 machines within 2.5 times its limit? Before either, what do the short phases wait for, now that health, deadlines and the HTTP server have all been changed?
One machine cannot tell, because its nodes share their cores and have no links. Seven small machines first try the scripts, and 24 then run only the thinned cycles, under a profiler.

**The answers.** The run on 24 machines took **488 s**, with a worst artefact of 13 sigma and verified counts. [That on 64](where-the-time-goes.md#with-the-short-schedule-at-d8d3c4ad) took 366 s, which is **2.9 times its limit**, and so misses its aim.
Each is one run. All five clusters were held for 249 core-hours.

## First, the code as it was

    python -m benchmarks.large_selfcal karoo --seed 7433 --set size=8192 --set channels=2000 --set dumps=14 \
        --set sources=300 --set field=3.3 --set ionosphere=10

We stopped 82e7f9f6 after 600 s, in its thinned cycles. It had shown four things.

| what | seconds | what came of it |
|---|---|---|
| accepting and planning | 80 | [a generated table](generated-table.md) |
| the dirty image of all the data | 205 | Gridders were [fighting over generating](generated-table.md#chunks-are-generated-on-the-core), which we first took for page faults |
| finishing a thinned pass that solves screens | 17, where others took 3 | [dealt sums](dealt-sums.md) |
| between one step and the next | 2 | [expired tiles are deleted beside the next](finishing-passes.md) |

## The run behind a screen

As before, each machine had six gridders, and a rack of three with a monitor was destroyed during the thinned cycles.

| | 83a68916 | 6cc5e213 | with the edges' fix |
|---|---|---|---|
| seconds | 3,049 | 452 | 488 |
| ns to generate a visibility on the leader | about 150 | 103 | 104 |
| reads of all the data, with the dirty image | 9 | 2, and a delta | the same |
| noise over thermal | 1.01 | 1.01 | 1.01 |
| worst artefact, in sigmas | 166 | 189 | **13** |
| worst bright flux | within 1% | -1.6% | -1.6% |
| counts | not verified | verified | verified |

**Not all of that sixfold gain is the product's.** These machines were quicker, and lost no time to other tenants. Generating no longer wastes half of a gridder, which users' stored data never did. What carries over is two reads for nine, and the sums, rounds and squares.
The last run lacks two later changes to when screens are tried and to a given model. Its seed is the old run's, and a miniature of it was among the skies that guided the schedule.

The artefact of 189 sigma was at two corners, and nothing else passed 12. We cut those places out before giving the machines back, and [that led to the cause](bugs/edge-point-rings-when-restored.md).
**The run still calls its image poor,** for [rings of 10 to 13 sigma](bugs/rings-make-a-sound-image-poor.md) about sources of 3,000.

The table is of the last run, on the 21 machines that were left, and is measured [as for 64](where-the-time-goes.md#how-the-tables-are-measured). Phases under 4 s are left out.
They computed for 38,400 core seconds, so the limit is 229 s on their 168 cores, and **the run took 2.1 times that**. With six gridders on eight cores it could not be under about 1.3.

| phase | seconds | machines | half, s | 90%, s | last, s | computing, % | sending, % | disk, % | stolen, % | idle, % | awaiting facets, % | awaiting store, % | MB/s sent by each | work of the last, % | stolen from the last, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| before density | 6 | 21 | 0 | 0 | 0 | 0 | 3 | 1 | 0 | 95 |  |  | 4 | 0 | 0 |
| density: stream | 5 | 21 | 5 | 5 | 5 | 57 | 13 | 1 | 0 | 30 | 0 | 0 | 23 | 95 | 0 |
| psf: stream | 13 | 21 | 13 | 13 | 13 | 58 | 18 | 1 | 0 | 23 | 0 | 0 | 121 | 96 | 0 |
| dirty: stream | 68 | 21 | 66 | 67 | 67 | 71 | 8 | 1 | 0 | 21 | 0 | 0 | 26 | 103 | 0 |
| model-1-1 | 5 | 21 | 3 | 3 | 4 | 4 | 38 | 2 | 0 | 56 |  |  | 51 | 159 | 0 |
| residual-2-1: stream | 10 | 21 | 10 | 10 | 10 | 20 | 7 | 1 | 0 | 71 | 1 | 0 | 29 | 97 | 0 |
| model-2-2 | 5 | 20 | 3 | 4 | 5 | 13 | 26 | 2 | 0 | 60 |  |  | 8 | 327 | 0 |
| residual-2-2: stream | 6 | 21 | 6 | 6 | 6 | 45 | 12 | 1 | 0 | 42 | 3 | 0 | 73 | 87 | 0 |
| residual-2-2: finish | 5 | 21 | 1 | 1 | 5 | 10 | 11 | 4 | 0 | 75 |  |  | 56 | 356 | 0 |
| residual-3-1: stream | 7 | 21 | 7 | 7 | 7 | 40 | 12 | 2 | 0 | 46 | 1 | 0 | 55 | 95 | 0 |
| residual-3-1: finish | 6 | 21 | 5 | 6 | 6 | 3 | 9 | 5 | 0 | 83 |  |  | 67 | 110 | 0 |
| model-3-2 | 4 | 21 | 3 | 4 | 4 | 10 | 25 | 3 | 0 | 62 |  |  | 27 | 149 | 0 |
| residual-3-2: stream | 8 | 21 | 7 | 7 | 7 | 41 | 11 | 1 | 0 | 46 | 2 | 0 | 61 | 98 | 0 |
| residual-3-2: finish | 5 | 20 | 1 | 1 | 5 | 7 | 9 | 5 | 0 | 79 |  |  | 42 | 508 | 0 |
| model-4-1 | 4 | 15 | 3 | 3 | 4 | 8 | 24 | 2 | 0 | 66 |  |  | 8 | 285 | 0 |
| psf-3: stream | 5 | 21 | 5 | 5 | 5 | 31 | 14 | 2 | 0 | 53 | 0 | 0 | 91 | 74 | 0 |
| psf-3: finish | 4 | 21 | 2 | 2 | 3 | 7 | 16 | 6 | 0 | 71 |  |  | 129 | 117 | 0 |
| residual-4-1: stream | 20 | 21 | 18 | 19 | 19 | 57 | 14 | 1 | 0 | 27 | 1 | 0 | 61 | 88 | 0 |
| residual-4-1: finish | 5 | 18 | 1 | 1 | 5 | 6 | 12 | 5 | 0 | 77 |  |  | 44 | 578 | 0 |
| model-4-2 | 5 | 21 | 4 | 4 | 5 | 9 | 24 | 2 | 0 | 65 |  |  | 25 | 134 | 0 |
| residual-4-2: stream | 20 | 21 | 18 | 18 | 19 | 59 | 12 | 1 | 0 | 28 | 2 | 0 | 64 | 88 | 0 |
| residual-4-2: finish | 5 | 18 | 1 | 2 | 5 | 6 | 11 | 5 | 0 | 78 |  |  | 41 | 706 | 0 |
| model-4-3 | 5 | 14 | 2 | 3 | 5 | 11 | 24 | 3 | 0 | 63 |  |  | 9 | 459 | 0 |
| residual-4-3: stream | 141 | 21 | 136 | 136 | 137 | 68 | 8 | 2 | 0 | 22 | 1 | 0 | 20 | 99 | 0 |
| model-4-4 | 8 | 21 | 4 | 5 | 7 | 10 | 26 | 2 | 0 | 61 |  |  | 30 | 179 | 0 |
| residual-4-4: stream | 50 | 21 | 48 | 48 | 48 | 53 | 17 | 1 | 0 | 29 | 19 | 0 | 137 | 101 | 0 |
| outliers: stream | 7 | 21 | 6 | 6 | 6 | 35 | 11 | 1 | 0 | 53 | 15 | 0 | 49 | 93 | 0 |
| image | 8 | 21 | 7 | 7 | 8 | 5 | 16 | 3 | 0 | 76 |  |  | 41 | 118 | 0 |
| the whole run | 483 | 21 | 458 | 459 | 461 | 49 | 11 | 2 | 0 | 38 |  |  | 47 | 106 | 0 |

The dirty image, the read and the delta are over half of the time, and there the six gridders are busy. The rest is the fixed cost of short steps. In a solve's finishing the last machines have several times the median's work, which is the fit, and none was starved.

## On one machine

This is the mid-size run of [the manual](../docs/performance.md#a-self-calibration), on 32 quiet cores, with new seeds, and the two commits in turn. A cell has the seconds, the noise over the thermal noise, and the worst artefact.

| seed | 6f4d27a4 at 10 degrees | fd8a5829 | times as fast | 6f4d27a4 at 1 degree | fd8a5829 |
|---|---|---|---|---|---|
| 77341 | 62, 1.22, 399 | 42, 1.01, 20 | 1.48 | 36, 1.01, 18 | 34, 1.01, 21 |
| 77342 | 57, 1.26, 384 | 46, 1.01, 25 | 1.24 | 40, 1.01, 18 | 40, 1.01, 20 |
| 77343 | 64, 1.05, 167 | 49, 1.01, 14 | 1.31 | 39, 1.01, 14 | 35, 1.01, 13 |

So it is **1.34 times as fast behind an ionosphere, where the aim was 1.4,** and no slower without one. Both read the data 2.8 to 3.3 times. The better images may be owed to the fixes of bugs since that release.
What is left is up to three wider passes for the directions, and the dirty image of all the data.
