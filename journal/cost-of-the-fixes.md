# What the fixes since 61a1122a cost the main job

**The answer.** A predict takes about 0.7 s longer, which is 18% of so short a pass. An invert and an ingest changed by less than the range of 61a1122a's own runs.

The two commits took turns for three rounds on a fresh machine with 32 AMD EPYC cores, 61a1122a first, with no warm-up. The data were stored, 5.1e8 visibilities, and no node's cache held them.

    python -m benchmarks.main_job standin --set size=4096 --set dumps=16 --nodes 4 --cores-per-node 8 --seed 910901

| | 61a1122a | 9bb1a6c7 |
|---|---|---|
| ingest, millions of visibilities a second | 34, 73, 64 | 69, 69, 67 |
| invert, seconds | 4.10, 3.26, 3.59 | 3.47, 3.43, 3.45 |
| predict, seconds | 4.21, 3.58, 3.99 | 4.77, 4.72, 4.68 |
| of which fixed | 0.91, 0.75, 0.84 | 1.76, 1.72, 1.84 |
| predict's marginal rate, millions a second for each core | 4.8, 5.6, 5.1 | 5.3, 5.3, 5.6 |

Every count was exact. The errors were 2.8e-8 for inverts, and 1.5e-7 to 1.6e-7 for predicts, with either commit.

All of the difference is in a predict's fixed seconds. It probably comes from [checking a predict](checked-predicts.md), but that was not timed by itself. Cleaning, self-calibration and cubes were not timed.
