# Scheduling the suite by fixtures and cores

## The problem

`make test` took 30 to 53 minutes on 32 cores. `tests/slow.txt`, from a run of the slower kind, added up to 56,250 s, which is 47 minutes for 20 workers. [The earlier schedule](test-loop.md) had three faults.

- A test's time included the shared fixtures that it built. A test with a costly fixture then filled a batch by itself, so the next built the fixture again, and was recorded as costly too.
- Every worker was given 1.6 cores, but two fifths of the time is in tests of one process.
- Set-up, lint and the documentation ran in turn, before any test.

## What changed

| change | gain by itself, in the list's seconds |
|---|---|
| A file's fixtures are listed apart, and a batch is at least five times as long as they are | Mosaics fall from 2,489 to 317, as measured in one process. Thinning falls from 1,033 to about 480, by subtracting four of its six fixtures. |
| Self-calibration only accepts the options that another way runs (ec302727) | Its 68 or so whole runs become about 23. With fewer rebuilt clusters, the test is estimated to fall from 3,292 to 1,870. |
| A worker for each core, and a budget of cores (44a4ce04) | The same list takes about 1,940, where 20 workers would take 2,650. |
| System packages, the three environments and the compiler run side by side. Lint and the documentation run beside the tests | Tests begin 110 s after a fresh clone, on four cores whose system packages were there. It was over 5 minutes. |

An accepted option must change the stored workflow or the run's conduct, and the same command twice must store the same workflow. Every option that was run is still run somewhere, with and without, which a test checks.

The budget comes from these, which are the CPU seconds of all a test's processes over its seconds. The machine was crowded, which lowers them.

| tests | cores | GiB | counted as |
|---|---|---|---|
| of Ceph's disks, of etcd's restarts, of a supervisor | 0.61, 0.61, 0.48 | 0.2 to 2.1 | 1 |
| on a local cluster: uses, a guide, polarisation, cancelling, self-calibration, the main job | 0.87, 1.05, 1.07, 1.24, 1.42, 1.46 | 1.8 to 2.7 | 1.3 |

## The estimate

The whole suite was not run. The list now has 26,800 s at 1.3 cores and 26,100 s at one, with 0.2 s for each fast test. That is 1,905 s on 32 cores, or 1,943 s when the schedule is played through, and its longest batch takes 654 s.

| | before | estimated now |
|---|---|---|
| at the list's pace | 53 minutes | 32 and 3 of set-up: 35 |
| at the pace of the quickest runs, whose tests took 0.52 as long | 30 minutes | 17 and 3: 20, or 22 if fuller cores are a tenth slower |

**Measured.** A fresh clone of 9fb9d495 took 24 min 56 s with 32 workers, while five or more other processes kept cores busy. Two tests failed, and each passed alone.
One met [a stray kill](bugs/a-stray-kill-fails-a-test.md). In the other, a server had 0.5 s to free the room of 64 closed uploads, and answered 429; several clusters had just been started beside the suite.
So there are now workers for three quarters of the cores. That has not been timed.

## Options, and what is left

| option | verdict |
|---|---|
| keep `worksteal`, with better batches | An idle worker steals half of another's tests, and builds their fixtures again. Nor can it let a worker rest. |
| xdist's `loadscope` as it is | A worker takes its next batch before it begins its last test. Ours ends each batch with a fast test from another file, which waits in its place. |
| more workers at a low priority, for tests of one process | Not built. Starved tests would meet their timeouts. |
| cache what pytest rewrites | Not built. Collecting takes 30 CPU seconds in each worker, but so would filling the cache. |

We guessed that repeated fixtures were most of the waste, but they were a twentieth of the time. Profiles found most of the rest in the product.

- In the first 75 s of a self-calibration of 16 antennas on a cluster, 37% of the samples were in `continued_psf`, which each facet works out again in every round. In one process it took 9%.
- In a test of the audit, half of the samples were imports, as the cluster's processes began.
- The simulation, at 10,500 s, has no hot spot: planning is the largest part, at 12%.
