# The standing benchmarks

**The problem.** A plain invert was the only job that was timed whole. Nothing timed the pass that users queue, a pass that waits for its
facet workers, the cost of the way in and out, or a day's work. [The guide](../docs/benchmarks.md) describes the benchmarks that now do.

**The outcome.** `calibrated_pass` and `day` have figures. `exchange` was then run once at its default size, with seed 839263101 at 9fcf8160. Its gridders are under half busy, as was meant, but its predict is a second short of 20 s.
`journey --redundancy 4+2` was stopped after 170 s at its default size, for lack of time, and has no figure.

## Every run on 32 cores

This was a fresh VM with AMD EPYC processors and no AVX-512. `calibrated_pass` ran at 212a0d7b and the others at 55818df5, whose kernels and protocols are those of 513317c5.
That release itself was not run. The VM's processors waited for the host's for 96, 31 and 5 s in the runs of `calibrated_pass`, and for 69, 3 and 27 s in the others.

| `calibrated_pass`, seed | the pass, s | of which fixed | visibilities/s | gridders busy | error | the pass before, which also solves, s | all steps, s | the check, s |
|---|---|---|---|---|---|---|---|---|
| 513420548 | 7.97 | 1.42 | 1.02e8 | 72% | 2e-8 | 11.06 | 101 | 78 |
| 399353226 | 7.42 | 1.40 | 1.10e8 | 71% | 8.9e-8 | 9.80 | 94 | 72 |
| 414340987 | 6.88 | 1.36 | 1.19e8 | 71% | 1.9e-7 | 9.78 | 89 | 70 |

| `day`, seed | s | MB/s for each core | slowest 1% of uploads, s | of small runs, s | the store's peak in each half, GB | error | noise over thermal |
|---|---|---|---|---|---|---|---|
| 508439827 | 234 | 0.442 | 5.81 | 6.6 | 4.89, 4.78 | 1.9e-7 | 1.01 |
| 466729560 | 196 | 0.528 | 0.86 | 4.3 | 4.82, 4.22 | 2.2e-7 | 1.00 |
| 673664260 | 207 | 0.501 | 1.91 | 4.6 | 4.92, 4.78 | 2.0e-7 | 1.01 |

`true_pass` had 16 of the cores. It was stopped each time by a limit of 200 s that we had set too low, so there is no figure for the whole run.
Its last finished pass was the full one that solves:

| ns | native sweep | towers | rows and rays | gains in NumPy | all | the transform's roofline |
|---|---|---|---|---|---|---|
| first run | 42.6 | 33.2 | 13.8 | 12.1 | 110.0 | 19.8 |
| second | 44.7 | 34.7 | 14.4 | 13.4 | 116.2 | 19.5 |
| third | 45.3 | 35.9 | 14.5 | 13.3 | 118.1 | 19.4 |

`exchange` and `journey` failed in all nine runs, within 7 s. They named three voters, and a new site of five machines or more is refused unless it has five.
We had tried them only on fewer machines. They now name five.

## The day on separate machines

**The figures of `day` above are of an almost empty sky.** Its preset has no bright sources unless asked, so its brightest had 10 sigma. On eight machines every self-calibration gave up its gains and only cleaned, and the check of the noise still passed.
The sky now has five bright sources, and a run without gains stops the day. One observation at a time then took 53 s on four cores with a folder as the store, which is 1.3 MB/s a core. Of that, 39 s were the self-calibration and 5 the ingest.
So this day measures the fixed costs of a small self-calibration far more than the stream. It has not been run on Ceph with the new sky, nor beside 513317c5.

Several senders share each observation by dumps, and meet through empty ingests, so they need nothing but the service. Each takes its share of the direct sums.
Briggs weights of all the data fit on no one machine, so the true sky's noise comes from 1.2e8 visibilities at most. That makes it a little low, and the check stricter.

## Small runs on a crowded machine

These had 4 to 6 cores, and only guided the sizes.

| `exchange` | gridders' CPU, s | facet workers' | errors |
|---|---|---|---|
| 2,048 pixels, w depth 32: residual; predict | 21.3; 10.8 | 5.5; 3.5 | 3.7e-8; 9.6e-8 |
| 4,096 pixels, w depth 2, 16 channels | 16.9; 9.4 | 11.7; 6.9 | 5.9e-8; 8.1e-8 |

With the second shape a facet worker has 0.7 of the work of its gridders, so eight of them should wait for it. The default is that shape at 16,384 pixels,
where the plan exchanges 12 GB for each term. That its passes take 20 s, with gridders under half busy, is only this arithmetic. The sizes of its messages were not measured.

## Choices, and what failed

- **Only a self-calibration has a pass with everything.** `solve` has no imaging weights or sub-bands. So `calibrated_pass` runs a short one from the true sky, and times its last pass.
- **The true run's plan needs 16,384 pixels or 100,000 chunks.** The benchmark lowers that threshold from outside. It uses 4,096 pixels to fit in a few minutes, so its units are smaller than the true run's, and `true_pass` remains the measure of those.
- **Restoring a wedge took 55 s of 152** at 2,048 pixels, probably because its fitted beam is very long. [Such beams](fast-minor-cycles.md#long-beams) are now restored far faster. The benchmark pauses the run before that step.
- **The check of the residual is not wholly independent.** Weights, corrections and sums are its own, but outliers are found by the export's code. The sky has no errors that differ between directions, so their gains are near 1.
  Its first version gave 0.25, since it blanked only the real parts of rejected samples.
- **A sender with one process ignores its own machine's API.** A push with three copies then took 39 bytes a visibility on the wire, which is one trip more than it needs. `journey` gives each sender two.
- **Small wedges have chunks of 2.1e5 visibilities** in every shape that we tried, against the true run's 6.8e5. So `journey` overstates the calls for each GB.
- **`day` is a closed loop**, since a search for the highest open rate would take many runs. Only six observations at once were tried, and another number may sustain more.

## Figures that left the guide

[Comparisons with earlier releases](beside-the-releases.md) are there, and [those of weights, gains and time order](figures-at-111f88ec.md) too. The benchmarks that made the latter were last in 88d38364.
Passes of `wedge` and `standin` were meant to become 1.6 and 1.3 times as fast as 111f88ec's, and reached 1.2 and 1.1. The transform was meant to become twice as fast, and reached [1.4 to 1.7](swept-lattice.md#what-it-gained).
A residual pass that solves was meant to become 4 times as fast, and reached [2.0 to 2.9](one-sweep.md#the-whole-pass). A self-calibration in a quarter of the CPU time was [not shown](schedule.md).

## What their figures count

- `calibrated_pass` plans with one sub-band in each unit, as the true run does. Its time is the coordinator's, from the pass's loading to its finish.
- `journey` counts bytes for each visibility, and leaves out what the idle site uses, and the work of etcd and Ceph's monitors. Its CPU time leaves out the senders, and needs a quiet machine.
- `day` keeps six observations under way (`--at-once`), and sends the next when one is deleted, so no backlog can grow. Its clients share the site's cores.
