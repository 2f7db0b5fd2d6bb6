# Halos around bright sources, behind a screen

[A later schedule](one-schedule.md) finds screens sooner, and no longer cleans the thin sample again.

**The problem.** A run that was thinned as vast data are ended at 1.37 times the noise behind a screen of 9.5 degrees, and read its data four times. Its residual was at the noise, so the excess was in the model, as a halo around each bright source.

**The cause** is a race. A fused pass gives one residual to both cleaning and the solve. A round takes all of an error that its mask lets it fit, and a solve takes 0.7 of it. Where both can fit the same error, they swing to a share of 1 / 1.7 for the model, and then nothing moves, since the residual is flat.
The last cycle cleans to one sigma from its first round, and screens are first applied in its fourth.

## Options

Each cell is one run in one process. It has the noise over the thermal noise, the false sources, and the passes over any data.

| | A: 400 antennas, 40 bright sources, thinned | B: 520 and 60, thinned | C: 150 antennas at 20 degrees |
|---|---|---|---|
| before | 1.05, 8, 18 | 1.07, 22, 21 | 1.26, 10, 37 |
| cleaning to 6 sigmas until the screens settle | 1.03, 4, 18 | | |
| a model made afresh in some rounds | 0.98, 5, 18, but a residual of 0.72 | | 1.79, 90, 36 |
| forgetting all below 20 sigmas, once | 1.01, 1, 18 | | |
| beginning again on the thin sample | 1.05, 2, 21 | 1.04, 8, 22 | |
| forgetting, and then a mask at 25 sigmas, as soon as screens are suspected | | 1.03, 6, 19 | 1.14, 9, 34 |
| **the same, once they are found** | | 1.03, 3, 19 | 1.17, 8, 38 |
| that, with a final clean that does not begin again | | | 1.16, 11, 31, and twice the worst artefact |

We wait until screens are found, so that a run without any does just what it did. A threshold alone does little, because a halo's peaks are 13 to 40 times the residual's rms.
In a crowded field 20 sigmas were above most of the sources, and the model forgot them all. So the level is at most 3% of the brightest peak.

**A run that reads once also cleans its thin sample again**, from the dirty image, since it cannot do so on all the data. That takes four passes, which do not solve. What it removes is a chequered pattern at the finest scale, which the model has gathered as screens moved its sources.

On the sky that showed the problem (600 antennas, 1,024 pixels, 100 points of about 1e4 sigma), each change by itself and then both gave this:

| | noise over thermal | worst artefact, in sigmas | reads of all the data |
|---|---|---|---|
| before | 1.37 | 135 | 4 |
| sparing the halos | 1.27 | 132 | 1 |
| beginning again | 1.17 | 111 | 1 |
| **both** | **1.12** | 40 | 1 |

That sky guided the design, and its judge lets each bright point move. So the wider sample was large enough after all: the excess that [we had put down to it](screens-on-long-rays.md#whole-runs) stayed when all the data were solved on.

## Other skies

None of these is thinned, and each is one run. The aims are 1.2 times the noise, peaks within 3%, and at most three false sources.

| antennas | degrees | sources | | before | now | worst bright peak | false sources |
|---|---|---|---|---|---|---|---|
| 300 | 20 | 1,000 | seed 7701 | 1.30 | 1.06 | 6.3%, from 5.2% | 5, from 10 |
| 300 | 20 | 1,000 | a new seed | | 1.01 | 2.6% | 2 |
| 300 | 10 | 5,000 | a new seed | 0.95 | 1.00 | 7.5%, from 7.4% | 1, as before |
| 150 | 10 | 150 | a new seed, with a diffuse source whose flux was 0.6% low both times | 0.98 | 0.99 | 2.6% | 1, from 0 |

**A swing still slows strong screens.** On seed 7701 the peak rose and fell in turn, and took about 20 rounds to shrink by 30 times. The points that gains act on are a pass old, which probably explains it.
One pass without a solve, whenever a step had grown, saved two passes of 43 and left the image as it was, so we left it out. Listing the points again before each pass was not tried.

## Twenty times the noise

Two runs of [an independent check](promises-with-the-index.md) ended there under a limit of 14 reads, and said so. Their sky has 50 sources of 400 to 12,000 sigma in 128 pixels, seen by 110 antennas. Without a limit it takes 43 reads to reach 2.1 times the noise.
Its sample was three chunks of nine. The model fitted those ever better, and a falling residual earned the thinned cycle 24 rounds, though the screens were still. All the data then showed 40 times that residual, with three reads left.
A thinned cycle now gets no further rounds once its screens are still. In one process that took the run from 33 times the noise to 10, with an earlier form of the rules above. The limit allows little better, and the run warns.

## Beside DP3 and WSClean

The sky is `karoo`'s, with 150 antennas, 1.4e6 visibilities, 512 pixels, 100 points of up to 8,000 sigma, and `ionosphere=13`. Each program ran once, on one core of a busy machine.
DP3 6.6 was given the true sky in 25 patches, and solved once for a scalar gain in each dump and each quarter of the band. So its time leaves out all the work of finding that sky.

| | seconds | noise over thermal | worst bright flux |
|---|---|---|---|
| `selfcal`, with no options | 289 | 1.37, and it warns | 0.4% |
| `ddecal`, and then WSClean 3.1's facets | 131 + 431 | 42 | 18% |
| `ddecal`, and then our `invert --gains` through its H5parm | 131 + 427 | 8.4 | 1.9% |

The last row is the fair one for noise, since it shows what those solutions allow. We did not find why WSClean did five times worse with them, and it may be our settings or its age. Our own run misses the aim of 1.2 on this sky.

## The true run

`python -m benchmarks.rehearsal selfcal --screens --ingest 20 --small-every 0 --units-each 1` replays the decisions of that sky of 600 antennas on the true plan. One such rehearsal came to **4.6 hours, where the aim is 3**.
The earlier decisions had taken 5.1 hours, on slightly earlier code, when they came to the first of four more reads. We stopped that rehearsal there.

| steps | count | hours | roofline | what limits them |
|---|---|---|---|---|
| thin and wider passes that solve | 17 | 1.59 | 0.92 | cores |
| the other passes over samples | 12 | 0.52 | 0.27 | cores |
| rounds and restoring | 26 | 0.55 | | the hosts |
| the density and the PSF | 2 | 0.56 | 0.54 | disks |
| the read | 1 | 0.70 | 0.65 | cores and uplinks |
| deltas | 2 | 0.54 | 0.42 | disks and the coordinator |
| planning and export | | 0.20 | | one machine |

The roofline is 2.8 hours, so no tuning reaches the aim with these steps. A thin pass that solves takes 135 s without screens, 239 s with their gradient, and 354 s once it also applies them. On thinned data most of applying is [making squares of cells](screens-on-long-rays.md#measured), which the gradient makes again.
So the next gains are to share those squares, and to find the screens sooner: they are first applied in the seventh thin residual. Applying them still adds 67 ns to a read, where the aim is 40, as nothing in it was changed.
