# Speed since 513317c5

**The question.** The new kernels, deltas, streams and cleaning were timed in parts, on a few cores of a crowded machine. What do whole runs gain on 32 quiet cores?

**The answer.** At 12dd91a1, a mid-size self-calibration is 1.9 to 2.1 times as fast as the release's, with 27 to 36% less CPU time. Predicts are 1.4 times as fast, and plain inverts 1.1 to 1.3 times.
The self-calibration had gained 1.2 times at ea7638f7, and about 1.7 at e84a6fb6. A small calibrated pass is 1.2 times as fast in its one quiet pair of runs.

Each comparison had a fresh VM with 32 AMD EPYC processors and AVX2. The two commits took turns for three rounds, the older first, with no warm-up, and both used each round's new seed.
Every run is here. Every run that ended by itself passed its check, except that one sky missed the aim for artefacts under both commits. "Waiting" is how long the VM's processors waited for the host's, summed over a round. [The guide](../docs/performance.md) has the commands.

## A mid-size self-calibration, at 12dd91a1

The seeds were 47120661 to 47120663, and the simulated data were stored first. The columns are as [at e84a6fb6](#a-mid-size-self-calibration-at-e84a6fb6). All six runs met every aim.

| seed ends in | commit | waiting, s | seconds | CPU, s | reads | streaming, s | finishing, s | model, s | the rest, s | error over noise | worst artefact, sigmas | bright, faint and diffuse flux, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 661 | 513317c5 | 67 (22) | 84 | 876 | 4.37 | 35.0 | 28.9 | 14.4 | 5.3 | 1.02 | 19 | -0.8, -4.8, +0.5 |
| | 12dd91a1 | 20 (5) | 40 | 613 | 2.79 | 17.7 | 10.9 | 7.7 | 3.8 | 1.02 | 16 | -0.8, -5.5, 0.0 |
| 662 | 513317c5 | 3 (1) | 70 | 768 | 4.39 | 29.5 | 25.5 | 10.1 | 5.1 | 1.02 | 29 | +0.5, +3.2, +0.2 |
| | 12dd91a1 | 1 (1) | 36 | 563 | 2.81 | 16.5 | 9.9 | 6.5 | 3.2 | 1.01 | 11 | +0.6, +1.3, +0.2 |
| 663 | 513317c5 | 30 (20) | 75 | 833 | 4.39 | 30.7 | 27.3 | 11.1 | 5.4 | 1.01 | 14 | -0.4, +1.1, -0.4 |
| | 12dd91a1 | 11 (0) | 35 | 531 | 2.80 | 15.6 | 10.0 | 6.6 | 3.1 | 1.01 | 16 | -0.4, +0.1, -0.3 |

**The one round that was quiet for both gives 1.94 times.** The others give 2.1, but there the release had the busier host. Only about half of the cores are busy, as before.
Faint sources are again fainter than the release's, by 0.7 to 1.9%. That is nearer to the truth on two skies, and further from it on one.

## A plain invert and predict, at 12dd91a1

These were in the same rounds. During them the VM counted 30, 1 and 9 s as stolen under 513317c5, and 15, 0 and 10 s under 12dd91a1. Errors are in units of 1e-7.

| seconds | 513317c5 | 12dd91a1 | ratio of the medians | errors at 513317c5 | at 12dd91a1 |
|---|---|---|---|---|---|
| `wedge`, generating and ingesting | 12.91, 11.23, 12.16 | 12.59, 10.08, 11.17 | 1.09 | | |
| `wedge`, invert | 1.38, 1.27, 1.33 | 1.50, 1.18, 1.22 | 1.09 | 0.3, 0.4, 0.4 | 0.3, 0.3, 0.4 |
| `wedge`, predict | 3.23, 2.68, 2.98 | 2.28, 1.90, 2.09 | 1.43 | 1.8, 1.6, 1.7 | 1.7, 1.6, 1.7 |
| `standin`, generating and ingesting | 9.67, 8.24, 8.54 | 7.88, 7.48, 8.94 | 1.08 | | |
| `standin`, invert | 3.75, 2.85, 3.25 | 2.39, 2.43, 3.02 | 1.34 | 0.5, 0.3, 0.3 | 0.4, 0.3, 0.3 |
| `standin`, predict | 4.89, 3.84, 4.05 | 2.75, 2.87, 3.33 | 1.41 | 1.3, 1.7, 1.6 | 1.4, 1.6, 1.7 |

`wedge`'s invert was the slower in the first round, and `standin`'s ingest in the third. In the quiet round, `standin`'s invert gained only 1.17 times.
The predicts' ratios are below those at e84a6fb6. The release was faster in these rounds, and our medians were 5 to 6% slower.

## The main job against a0e91b4, at bcd428eb

    python -m benchmarks.main_job cored --set dumps=16 --nodes 4 --cores-per-node 8

a0e91b4 has no `wedge`, so this half of `cored` took its place. Each commit used its own simulator and benchmark, with the same versions of the libraries asked for. The seeds were 58230711 to 58230713.
Waiting was 919, 65 and 1 s for a0e91b4, and 612, 1 and 3 s for bcd428eb, so **only the third round is a fair comparison.**

| seconds | a0e91b4 | bcd428eb | ratio in the third round | errors at a0e91b4 | at bcd428eb |
|---|---|---|---|---|---|
| `standin`, generating and ingesting | 10.19, 8.21, 6.74 | 10.12, 7.77, 8.46 | 0.80 | | |
| `standin`, invert | 14.95, 13.42, 9.36 | 3.15, 2.58, 2.43 | 3.9 | 0.8, 0.7, 0.5 | 0.3, 0.3, 0.3 |
| `standin`, predict | 19.86, 12.14, 8.60 | 4.43, 2.80, 2.75 | 3.1 | 0.8, 0.8, 0.9 | 1.4, 1.4, 1.7 |
| `cored`, generating and ingesting | 6.38, 5.86, 5.08 | 8.96, 7.04, 7.12 | 0.71 | | |
| `cored`, invert | 7.06, 6.07, 4.89 | 2.68, 1.61, 1.63 | 3.0 | 0.5, 0.5, 0.5 | 0.4, 0.8, 0.6 |
| `cored`, predict | 7.84, 5.07, 4.45 | 3.51, 1.90, 1.87 | 2.4 | 0.9, 1.0, 1.0 | 1.5, 1.7, 1.7 |

Generating and ingesting is still slower than at a0e91b4, which did not read its writes back. The two parts were not timed apart.

**ducc0's first times were lost.** bcd428eb's `standin` ran through `benchmarks.beside_ducc`, which times our passes as the main job does, and ducc0's after each.
Our own filter of the output dropped ducc0's lines. We repeated the three runs on the same source, each with a new seed, and waiting was 2, 2 and 10 s.
ducc0 had the benchmark's default settings, and looser ones were not tried. Its predicts erred by 3.1e-7 to 3.6e-7, and ours by 1.6e-7 to 1.9e-7. The inverts' errors were not kept.

| seconds | Skyfacet | ducc0 |
|---|---|---|
| invert | 2.34, 2.41, 2.34 | 17.4, 17.1, 17.9 |
| predict | 2.73, 2.73, 3.12 | 9.6, 9.5, 10.0 |

## A twelfth of the calibrated pass, at bcd428eb

    python -m benchmarks.calibrated_pass --set dumps=1 --set channels=1000 --set size=2048 --nodes 4 --cores-per-node 8

These 6.8e7 visibilities were in the same rounds, with the same seeds and waiting. ed3e8ad1 stood in for the release, and all six runs were checked.

| seed ends in | commit | the pass, s | of which fixed | visibilities/s | gridders busy | all steps, s | error |
|---|---|---|---|---|---|---|---|
| 711 | ed3e8ad1 | 2.40 | 0.82 | 2.8e7 | 39% | 43.4 | 4.7e-8 |
| | bcd428eb | 1.72 | 0.50 | 3.9e7 | 45% | 28.9 | 1.5e-7 |
| 712 | ed3e8ad1 | 2.00 | 0.64 | 3.4e7 | 37% | 32.4 | 7.3e-8 |
| | bcd428eb | 1.35 | 0.41 | 5.0e7 | 48% | 19.9 | 8.7e-8 |
| 713 | ed3e8ad1 | 1.75 | 0.58 | 3.9e7 | 39% | 29.1 | 1.2e-7 |
| | bcd428eb | 1.47 | 0.48 | 4.6e7 | 46% | 21.8 | 1.8e-7 |

In the quiet round the pass is 1.19 times as fast, and all the steps 1.33 times. The errors are larger than the release's on all three seeds, and a fifth of the bound at most.
A third of this pass is fixed time, so its rate says little about the full one's.

## A mid-size self-calibration, at e84a6fb6

The seeds were 12571899 to 12571901. CPU time is that of the whole VM from submit to complete, with the judge's preparation on one core.
Waiting is for the whole round, which includes the plain passes below. In brackets is the time that the VM counted as stolen from submit to complete.

| seed ends in | commit | waiting, s | seconds | CPU, s | reads | reads of weights | streaming, s | finishing, s | model, s | the rest, s | error over noise | worst artefact, sigmas | bright, faint and diffuse flux, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 899 | 513317c5 | 152 (8) | 85 | 967 | 5.39 | 4.04 | 35.5 | 30.9 | 13.1 | 5.4 | 1.04 | 72 | +0.1, -1.3, +0.1 |
| | e84a6fb6 | 5 (2) | 44 | 640 | 3.10 | 5.29 | 19.2 | 13.8 | 6.8 | 3.9 | 1.04 | 72 | +0.1, -1.1, +0.1 |
| 900 | 513317c5 | 4 (1) | 71 | 747 | 4.37 | 4.04 | 30.5 | 25.7 | 10.1 | 4.6 | 1.01 | 17 | +0.4, -2.8, -0.3 |
| | e84a6fb6 | 2 (0) | 43 | 646 | 3.08 | 5.29 | 19.5 | 13.0 | 6.7 | 3.7 | 1.01 | 20 | +0.3, -2.1, -0.2 |
| 901 | 513317c5 | 3 (1) | 76 | 839 | 4.37 | 4.04 | 32.3 | 27.3 | 11.5 | 4.9 | 1.01 | 14 | +0.3, +2.2, -1.0 |
| | e84a6fb6 | 4 (1) | 43 | 628 | 3.08 | 5.29 | 18.9 | 12.5 | 7.4 | 3.7 | 1.01 | 10 | +0.3, +0.4, -0.8 |

The quiet rounds give 1.65 and 1.77 times. The first gives 1.93, but there the release had a busier host, and it also read the data once more.
Streaming gains from [the wider sample](wider-sample.md), and finishing from [the use of idle cores](idle-cores.md). The weights alone are read more often than before, and on average only 15 of the 32 cores are busy.

**The first sky misses the aim for artefacts under both commits,** with 72 sigma. It was [traced and fixed later](bugs/ripples-around-a-point-between-two-pixels.md). The other four runs met every aim of `true_sky.py`.

## A plain invert and predict, at e84a6fb6

These were in the same rounds. During them the VM counted 6, 3 and 2 s as stolen under 513317c5, and 1, 2 and 3 s under e84a6fb6. Errors are in units of 1e-7.

| seconds | 513317c5 | e84a6fb6 | ratio of the medians | errors at 513317c5 | at e84a6fb6 |
|---|---|---|---|---|---|
| `wedge`, generating and ingesting | 12.90, 11.92, 11.19 | 11.11, 10.91, 11.01 | 1.08 | | |
| `wedge`, invert | 1.50, 1.20, 1.30 | 1.17, 1.26, 1.26 | 1.03 | 0.4, 0.5, 0.7 | 0.4, 0.3, 0.3 |
| `wedge`, predict | 2.86, 3.31, 3.47 | 1.93, 1.97, 2.14 | 1.68 | 1.7, 1.8, 1.7 | 1.6, 1.7, 1.6 |
| `standin`, generating and ingesting | 8.44, 8.48, 8.58 | 7.77, 7.91, 8.11 | 1.07 | | |
| `standin`, invert | 3.10, 3.28, 3.17 | 2.95, 3.13, 2.80 | 1.07 | 0.3, 0.3, 0.4 | 0.4, 0.3, 0.3 |
| `standin`, predict | 4.33, 4.36, 4.57 | 2.62, 2.74, 2.79 | 1.59 | 1.7, 2.0, 1.5 | 1.8, 2.0, 1.5 |

`wedge`'s invert is within the release's range, and was the slower in the second round. None of these has gained since ea7638f7, although [the towers changed](thin-lattices.md).

## A sixth of the calibrated pass, at 6ba3c183

    python -m benchmarks.calibrated_pass --set dumps=1 --set channels=2000 --set size=2048

There was time only for 1.4e8 visibilities, and for 72 s a run. That limit was too short, and **only two of the six runs were checked**. ed3e8ad1 stood in for the release.

| seed | commit | waiting, s | the pass, s | of which fixed | gridders busy | the pass before, s | all steps, s | error |
|---|---|---|---|---|---|---|---|---|
| 586638983 | ed3e8ad1 | 7 | 2.52 | | | 3.48 | 37.4 | stopped before its check ended |
| | 6ba3c183 | 6 | 1.72 | 0.47 | 51% | 3.24 | 25.4 | 6.6e-8 |
| 586638984 | ed3e8ad1 | 1 | 2.25 | | | 3.45 | 34.4 | stopped before its check ended |
| | 6ba3c183 | 1 | 1.59 | 0.42 | 54% | 2.66 | 22.9 | 7.4e-8 |
| 586638985 | ed3e8ad1 | 2 | stopped | | | | | |
| | 6ba3c183 | 1 | stopped | | | | | |

In two pairs the pass was 1.4 to 1.5 times as fast, and all the steps 1.5 times. Fixed costs weigh more at this size, so that says little about the full one.
**On the third seed neither commit printed its steps within the limit,** although both kept 20 cores or more busy on average. So the slow part came before the check. One seed in three was slow at ea7638f7 too, and this case was [traced and fixed later](bugs/one-probe-in-a-null-slowed-a-run-thirty-times.md).

## A plain invert and predict, at ea7638f7

The seeds were 643645277 to 643645279. Waiting was 41, 2 and 6 s for 513317c5, and 2, 2 and 1 s for ea7638f7, so the first round favours the later commit. Errors are in units of 1e-7.

| seconds | 513317c5 | ea7638f7 | ratio of the medians | errors at 513317c5 | at ea7638f7 |
|---|---|---|---|---|---|
| `wedge`, generating and ingesting | 16.79, 11.45, 11.13 | 10.28, 9.58, 11.01 | 1.11 | | |
| `wedge`, invert | 1.43, 1.21, 1.25 | 1.27, 1.19, 1.16 | 1.05 | 0.4, 0.4, 0.6 | 0.4, 0.4, 0.6 |
| `wedge`, predict | 5.42, 3.11, 3.67 | 2.07, 1.97, 2.02 | 1.82 | 1.6, 1.5, 2.0 | 1.6, 1.6, 2.0 |
| `standin`, generating and ingesting | 9.10, 7.96, 8.88 | 7.64, 7.86, 7.57 | 1.16 | | |
| `standin`, invert | 3.23, 2.97, 3.33 | 2.80, 2.90, 2.92 | 1.11 | 0.3, 0.4, 0.4 | 0.3, 0.4, 0.4 |
| `standin`, predict | 4.33, 3.93, 4.21 | 2.82, 2.75, 2.48 | 1.53 | 1.4, 1.4, 1.5 | 1.4, 1.6, 1.5 |

The predicts gained in two ways. The fixed time of `standin`'s fell from 1.4 to 1.7 s to 0.7 to 0.9, and the gridders of `wedge`'s were 48 to 50% busy, where they had been 15 to 26%.
The gains of the inverts and ingests are no larger than the width of the release's range. In the second round, which was quiet for both, the inverts differ by only 2%.

## A mid-size self-calibration, at ea7638f7

These runs were in the same rounds, with Briggs weights. The judge used every chunk, since `--every` is right only for natural weights.
CPU time is that of the whole VM from submit to complete, so it includes the judge's preparation of the true sky, on one core.

| seed ends in | commit | seconds | CPU, s | reads | streaming, s | finishing, s | model, s | the rest, s | error over noise | worst artefact, sigmas | bright, faint and diffuse flux, % |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 277 | 513317c5 | 74 | 790 | 4.36 | 29.3 | 28.2 | 11.4 | 5.0 | 1.01 | 11 | -0.2, -0.4, -1.8 |
| | ea7638f7 | 62 | 778 | 5.40 | 29.7 | 21.1 | 6.1 | 4.8 | 1.00 | 11 | -0.2, -1.5, -1.6 |
| 278 | 513317c5 | 74 | 807 | 4.40 | 32.6 | 26.1 | 10.8 | 4.4 | 1.02 | 19 | +0.8, +0.8, -1.1 |
| | ea7638f7 | 65 | 844 | 5.44 | 31.9 | 21.4 | 6.6 | 5.5 | 1.02 | 18 | +0.8, -0.1, -1.1 |
| 279 | 513317c5 | 72 | 796 | 4.37 | 30.7 | 26.0 | 10.8 | 4.5 | 1.01 | 14 | -0.3, 0.0, -1.1 |
| | ea7638f7 | 59 | 766 | 5.41 | 28.7 | 19.3 | 6.0 | 5.1 | 1.01 | 13 | -0.3, -1.5, -0.9 |

All six met every aim of `true_sky.py`. The whole gain is in [finishing](finishing-steps.md) and in [the minor cycles](fast-minor-cycles.md), and on average only 13 of the 32 cores are busy.

**Streaming gained nothing.** The fourth cycle had nine passes and read the data 3.1 times, where it had five and read them 2.0 times. That is in keeping with [the schedule for data that are not vast](deltas.md),
which solves once on all the data and then reads them again, but we did not trace the steps. The extra passes used up whatever the kernels gained, and the images are no better for them.

**Faint sources were 0.9 to 1.5% fainter than the release's on all three skies.** That was [traced later](faint-fluxes.md) to one more round of cleaning, which brings them nearer to the truth.

## The calibrated pass, at ea7638f7

The release lacks this benchmark, so ed3e8ad1, which has its kernels and protocols, stood in for it.

| seed | commit | waiting, s | the pass, s | of which fixed | visibilities/s | gridders busy | error | the pass before, which also solves, s | all steps, s | the check, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 285987726 | ed3e8ad1 | 286 | 8.92 | 1.53 | 0.91e8 | 70% | 1.7e-8 | 11.55 | 109.8 | 93 |
| | ea7638f7 | 117 | 6.50 | 1.26 | 1.26e8 | 70% | 1.7e-8 | 9.69 | 79.3 | 86 |
| 285987727 | ed3e8ad1 | 58 | stopped | | | | | | | |
| | ea7638f7 | 2 | stopped | | | | | | | |
| 285987728 | ed3e8ad1 | 1 | 6.81 | 1.27 | 1.20e8 | 71% | 1.1e-8 | 9.14 | 85.7 | 74 |
| | ea7638f7 | 6 | 5.90 | 1.24 | 1.38e8 | 68% | 1.1e-8 | 8.50 | 69.5 | 74 |

**Only the third round is a fair comparison.** There the pass is 1.15 times as fast, and all the steps together 1.23 times. The first round's 1.37 times is flattered by the host.
Of the 16 s that the third round saved, 9 are in the five steps that clean, and 3 in the test of the outliers. The passes that also solve changed by under 8%.

**The second seed has no figure.** Both commits passed the limit of 260 s that we had set for a run, and their output was lost. They kept 26 or 27 cores busy on average, so they were not idle.
The other runs took 169 to 244 s. We do not know whether the self-calibration or its check was the slow part, and there was no time to repeat it.

## Not timed

The full calibrated pass and M87 were not timed at e84a6fb6 or later, for lack of time.
[The exchange](listed-components.md), [a push](checking-uploads.md) and [whole commands beside WSClean](whole-commands-on-32-cores.md) were timed in turn on their own pages.

## Figures that left the guide

These were measured on 513317c5 or earlier code, and were not repeated.

| benchmark | figure | its runs |
|---|---|---|
| `beside_ducc`, dense data on 8 cores | Inverts were 5.5 to 10.5 times as fast as ducc0's, and predicts 3.6 to 6.0 times. With 32 channels the lead was 2 to 4 times. | [dense](beside-the-releases.md), [32 channels](figures-at-111f88ec.md) |
| a dirty image beside WSClean, on 32 cores | It was 3.0 to 3.7 times as fast, with the ingest. On 8 cores with a busy disk it was 1.7 to 2.1 times. | [here](beside-the-releases.md) |
| `calibrated_pass` | It made 1.02e8 to 1.19e8 visibilities/s. | [here](standing-benchmarks.md) |
| `tiny_run` | An invert took 1.19 s, and a predict 1.37. | [here](beside-the-releases.md) |
| `day` | A site sustained 0.50 MB/s for each core. The slowest 1% of uploads took 1.9 s, and of small runs 4.6. | [here](standing-benchmarks.md) |
| `true_pass` | A full pass that solves took 116 ns of a core a visibility, and its transform's roofline was 20. | [here](standing-benchmarks.md) |
| `exchange` | A residual pass took 31 s and exchanged 10 GB, and a predict took 19 s and exchanged 33 GB. That was another machine than the later pair's. | [one run](standing-benchmarks.md) |
| `real_skies`, with natural weights | It took 78 s on a quiet host, and 155 and 181 on a crowded one. | [here](against-111f88ec.md) |
| `ingest cored` | For each visibility, 48.7 bytes were read from the set, and 12.3 were sent and stored. | [here](figures-at-111f88ec.md) |
| `sharing` | A status's median and slowest 1% took 9 and 40 ms on SQLite, and 16 and 57 on etcd. | [here](status-latency.md) |
| `true_plan --check 6` | The plan had 41,000 units and exchanged 2.0% of the input. Eight real units took at most 0.75 of their planned memory. | |
| cleaning a crowded field | It kept 2.3 of 4 cores busy, where the aim was 75%. | [one run](crowded-fields.md) |

## Cut from the guide after 6f4d27a4

Of the plain passes: Beside the first version, a0e91b4, in the quietest of three turns, `standin` was inverted 3.9 times as fast and predicted 3.1 times. Generating and ingesting took a quarter longer.

Of the calibrated pass, at 6f4d27a4: Today's code was timed only on a twelfth of those data. That took 1.35 to 1.72 s, against 1.75 to 2.40 with the release's kernels.

| that release's aim | reached |
|---|---|
| a self-calibration three times as fast as 513317c5's | about twice: 40, 36 and 35 s, for 84, 70 and 75 |
| a push with 0.6 of its CPU time | [0.74 to 0.79](checking-uploads.md#a-push-in-turn-with-the-releases-code) |
| passes twice as fast where the exchange limits them | [1.7 to 1.8 times](listed-components.md#what-it-gains), or 1.0 to 1.3 with a dense model |
| exports four times as fast | [about 2.9 times](exports.md), not timed in turn |
| a site's day at twice the release's rate | [at most 1.3 times](a-day-on-separate-machines.md#what-bounds-it), in one run |
