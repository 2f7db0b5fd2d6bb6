# What the fixes since 61a1122a cost the main job

**The answer.** A predict takes about 0.7 s longer, which is 18% of so short a pass. An invert and an ingest changed by less than the range of 61a1122a's own runs.

The two commits took turns for three rounds on a fresh machine with 32 AMD EPYC cores, 61a1122a first, with no warm-up. The data were stored, 5.1e8 visibilities, and no node's cache held them.

    python -m benchmarks.main_job standin --set size=4096 --set dumps=16 --nodes 4 --cores-per-node 8 --seed 910901

| | 61a1122a | dc39232a |
|---|---|---|
| ingest, millions of visibilities a second | 40, 69, 82 | 65, 79, 81 |
| invert, seconds | 2.80, 3.37, 2.95 | 3.21, 3.14, 3.05 |
| predict, seconds | 3.58, 3.61, 3.41 | 4.89, 4.12, 4.24 |
| of which fixed | 0.62, 0.72, 0.71 | 1.84, 1.50, 1.54 |
| predict's marginal rate, millions a second for each core | 5.4, 5.5, 5.9 | 5.2, 6.1, 5.9 |

Every count was exact. The errors were 2.8e-8 for inverts, and 1.5e-7 to 1.6e-7 for predicts, with either commit.

All of the difference is in a predict's fixed seconds. It probably comes from [checking a predict](checked-predicts.md), but that was not timed by itself. Cleaning, self-calibration and cubes were not timed.
