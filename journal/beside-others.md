# Whole commands beside WSClean and DP3

## The problem

Only a plain invert and three cubes were timed beside another program, on fixed sizes. Most of what astronomers wait for was not, and much of that was slower.
`python -m benchmarks.beside_others` now draws each row's sizes from a seed, runs both programs from a Measurement Set to their files, and compares the answers.

## The figures

Each is the other program's time over ours, with our ingest, in one run. The four cores were those of a Xeon whose load was two or three times its cores, so differences under 1.5 times mean little. Both of those columns used seed 11.
The 32 cores were those of a quiet EPYC, with new seeds, one node, and `--scale 4` for the planes. All our answers passed their checks.

| row | 4 cores, before | 4 cores, 69c913d6 | 32 cores, 69c913d6 | aim |
|---|---|---|---|---|
| dirty | 2.4 | | | |
| wide-field | 1.2 | | | |
| points | 0.81 | 1.9, and 1.6 in an earlier run | 0.81 | 1.5 |
| joined | 2.0 | 3.5 | | 2 |
| sparse | 0.15 | 0.24 | 0.18 | 0.5 |
| cube | 1.7 | 0.64 | 1.2 | 2 |
| cleaned-cube | 1.3 | 2.0 | | 2 |
| snapshots | 0.82 | 0.95 | 0.32 | 1 |
| predict-20 | 0.08 | 0.18 | | 0.5 |
| predict-250 | 0.21 | 0.66 | | 0.5 |
| predict-2000 | 0.88 | 1.4 | 0.39 | 1 |
| solve | 0.18 | 0.64 | 0.71 | 1 |

The later figures include other changes than [cleaning's](fast-minor-cycles.md), [the direct sums'](direct-sums.md) and [the planes'](steered-planes.md).
The blanks were not measured, and nor were `points-4096` and `multiscale`. Those that were begun on 32 cores had not ended when their three minutes did.
We changed nothing in dirty planes. During the cube's 0.64 even the ingest took 9.5 s in place of 3.6, so we suspect the machine's load, but did not repeat it.

## What that table showed

- **Cleaning does not use 32 cores.** The row `points` took 22 s there, and 20 on four cores. An image of 2,048 pixels needs only four boxes. We have no timeline from 32 cores.
  On four, a run of 13 s spent 3.8 in minor cycles, 3.0 in restoring, and 6.1 in passes.
- **Small jobs are their fixed costs.** `sparse` has 14 steps of 0.06 to 0.9 s, and its two commands take about 2.5 s more to start and to ingest. WSClean's whole run takes 2.
- **A long list is still slow on many cores:** 10.4 s for about 8 core seconds of sums. We first suspected the list's going with every call to a gridder, but a profile shows only the sums.
  The planner costs just the transform of the blank pixels, so it probably makes too few units. Its costs should include the sums.
- **Dirty planes** still have the kernel, the planning and the bound on errors of a large image.

## Timelines from 32 cores, and what followed

`--timeline` prints the seconds before, in and after a run, those of each kind of step, and the busy cores in each half second.
Each figure is one run. Those on 32 cores used seed 4101 both times, with `--scale 4` for the planes. The second of them shared its host, and its cube and snapshots waited 205 core seconds for it.

| row | 32 cores, before | 32 cores, after | 4 cores, at 9d4e25609, with a new seed | aim |
|---|---|---|---|---|
| points | 0.74 | 1.17 | 2.0 | 1.5 |
| cube | (15.8 s, without the ingest) | 1.35 (13.1 s) | 2.9 | 2 |
| cleaned-cube | | | 3.5 | 2 |
| snapshots | 0.38 | 0.47 | 1.3 | 1 |
| predict-2000 | 0.30 | 0.81 | 1.55 | 1 |
| solve | 0.53 | | 0.73 | 1 |

The changes were [larger boxes and fewer turns at the interpreter's lock](fast-minor-cycles.md#many-cores), [one grid](one-grid.md), and [sharing the sums](direct-sums.md#sharing-the-sums). All our answers passed their checks.

A last run on 32 cores, at 05826bc68 and with new seeds, waited 60 to 410 core seconds for its host in each call. It gave 2.3 for `points`, 0.55 for `predict-2000` and 0.49 for `solve`.
Our own time for `points` was the same, 17.7 s, and WSClean took 40 s in place of 22, so that is no gain of ours. `cleaned-cube --scale 3` gave 1.4, with 10 of its 28 s spent on files after the run. Its time ran out before its answer was checked.

On 32 cores, what is left is mostly not arithmetic.

| row | ingest | before the run | in it | after it | the other program |
|---|---|---|---|---|---|
| points | 2.4 | 0.9 | 13.0, of which eight passes take 7.1, with 3 to 7 cores busy | 2.0 | 21.5 |
| cube | 2.2 | 0.7 | 7.9 | 4.4 | 20.5 |
| snapshots | 4.4 | 0.9 | 6.9 | 2.1 | 6.7 |
| predict-2000 | 1.7 | 1.4 | 0.7 | 1.0 | 3.9 |
| solve | 1.6 | 1.0 | 0.8 | 0.2 | 1.9 |

- **The cube's step for its planes fell from 8.8 s to 5.1, but its files fell further behind.** Writing 16 at once in place of 4 gained nothing on three cores, where each took 15 to 20 ms either way, and its gain on 32 is not known. A third of the client's Python is astropy's making of headers.
- **That step did not fall for the snapshots:** 4.1 s and then 4.7, although a plane takes half the CPU in a warm process. Each gridder makes only about four planes there. With 32 gridders on three cores, a fifth of their time went on their first plane's imports and set-up, and a fifth on bounding errors.
- **The solve's ingest and start take longer than DP3's whole run.**

[Later timelines](whole-commands-on-32-cores.md) found what was serial, and have the present figures.
