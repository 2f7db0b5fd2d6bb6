# Cheaper rounds of minor cycles

**The problem.** Rounds and restoring were estimated at 0.55 of the true run's 4.6 hours, on 64 of its 500 machines. On 24 real machines a round took 6 to 9 s, with 30% of the cores' time in the kernel.
They were 13% of the mid-size run on four cores, and more where its passes have 32. The plan was to lend boxes to idle gridders, but first to see what a box spends its time on.

**How it was measured.** The rounds of two runs behind a screen were kept, and replayed alone by the facet worker's own code.

| run | what it is |
|---|---|
| **mid** | the mid-size run, seed 41233: 13 rounds and a restoring, in four boxes with 6 sub-bands and 3 terms |
| **dense** | `karoo` with 600 antennas, 2,048 pixels and 977 sources, which is the true density: its first seven rounds. Its pixels were also repeated to fill an inner facet of the true size |

Times are CPU seconds on a crowded EPYC with AVX-512, where one replay varies by 30% from minute to minute. So old and new ran side by side, once for each figure. Nothing here was timed on 32 cores or on separate machines, and no third sky was replayed.

| CPU s | 6f4d27a4 | now |
|---|---|---|
| mid, everything | 25.2 | 14.3 |
| dense, measuring four boxes in seven rounds | 9.6 | 4.1 |
| dense, one box in the three shallow rounds | 2.9 | 2.0 |
| dense, one box in the three deep rounds | 18.5 | 5.4 |
| an inner box of the true facet, in a deep round | 15 | 3.3 |
| restoring such a box, with its catalogue | 3.6 | 2.2 |
| loading and measuring the true facet, and writing its model, in an idle round (run in turn) | 17.2 | 5.8 |

## Each change by itself

These come from profiles and from timing single calls.

| change | before | after |
|---|---|---|
| Small diffuse sources see each other by direct sums | 10.3 s for a deep box of dense | 2.7 |
| Those sums take a row of targets at a time, so batches are larger | 41 batches in a box, and 2.8 s | 14, and 2.2 s. The profile then favoured batches of 0.7 of that size |
| Conjugate gradients are native, and free of the interpreter's lock | 2.7 s of mid | 0.7 |
| A prepared PSF is kept between rounds, in the worker's spare memory | 48 preparations in mid, 3.7 s | 4, 1.0 s. Separate hosts each make their own 4 |
| One loop makes a dirty image, subtracts it and takes both dot products | 3.4 s of mid | 2.3, and about half of that with its components in registers |
| Gaussians are drawn 64 rows at a time, from the points near them | 1.6 s of mid | 0.4 |
| Native smoothing, and medians by a sorting network | 1.4 s and 0.8 of mid | 0.2 and 0.2 |
| A wider taper is an outer product, and not a power of the first | 0.9 s of mid | 0.1 |
| Ripples are fitted on the pixels that a beam covers | 14 ms for 16 points | 3 |
| Measuring restores only the core, and a catalogue skips the margin's islands | 2.25 times the core's pixels | 1.2, and about 1 |
| The model is read in place | a copy of 0.9 GB on one thread, 0.4 to 1.9 s | none |
| A sweep reuses its buffers | 10.7 GB of fresh pages, for 16 boxes on 8 threads | 5.2 |
| Freed arrays stay in the heap while a facet is cleaned | 5.2 GB | 4.3, which is about the peak. That stayed at 4.5 GB |
| Cached properties have no lock | before Python 3.12 all the boxes shared one for each property | not timed |

**The diffuse fit was the surprise.** Behind a screen nearly every bright point has a halo, so a box of dense has over 100 "diffuse sources". Each was fitted twice, and each fit made eleven transforms of the whole box, to read and change 200 of its points.
The fits are still made in turn, and each sees exactly what those before it changed. Only the misfit, which scales the ridge, is a little stale: it is measured again once sources with 2% of its square have been fitted.
Fitting a whole batch from one residual would be simpler, and was not tried, since the modes that no baseline sees couple distant sources.

**The models.** Before [a bug in that fit](bugs/the-diffuse-fit-saw-points-twice.md) was fixed, no pixel of the whole band's model moved by over 0.03 sigma, and the iterations were the same to 0.2%. The fix moves pixels by up to 0.6 sigma.
Restored images have the same bits in mid. In one box of the repeated image, whose seams cut sources, the two codes agreed for three sweeps and then parted by rounding, and the new one stopped its round early. That box is left out of the table's 3.3 s.

## The limit

A shallow round of an inner box makes about 40 transforms of 1,800 points a side, at 4.5 to 7 ms, so 0.2 to 0.3 s. It takes 0.9 to 1.1. The rest is spread thinly over passes through arrays of 28 to 39 MB, which no cache holds.
The margin makes a box 2.25 times its core, and the padding makes it 3.1. Less of either would change the models.
In a deep round half of the time is still the diffuse fit, and the interpreter's lock is held for 8% of it, which allows about 12 threads.

## Why boxes are not lent

A true facet's 64 boxes now take about 8 s on eight cores in a shallow round, and 26 in a deep one. Lending would send 6 GB from each host, which takes 5 s, and then wait for one box.
So it would gain about 2 s in a shallow round and 18 in a deep one. With the 15 rounds of [the shorter schedule](one-schedule.md), that is at most 0.07 hours, where 0.2 had been hoped. These are estimates. It would need a new protocol, and memory in every gridder's plan.

## Wrong guesses, and what was not done

- We expected boxes with nothing to clean, and waits between the phases, to matter. At the true density no box is empty, and a worker answers a poll as soon as its facet is done.
- The first native mixing of planes, written for the compiler to vectorise, took 4.6 ms for 3 planes of 768 pixels. Explicit vectors take 1.3 to 2.
- Sorting four vectors at once did not speed the medians, which are probably bound by their stores.
- Unpacking sub-bands for each box, and not for the facet, would spare the true facet 1.4 GB of fresh pages, but a facet of 2,048 pixels nearly nothing. It was not built.
- Each round still faults in its boxes' peak of about 350 MB a thread, since no plan has that memory between rounds.

## Other idle time in the mid-size run

On four cores, before the shorter schedule, its passes finished for 15 s of 164: 2.3 for the survey of the sky, 1.6 for the test of the outliers, and 0.3 to 1.4 for each of eleven solves.
In a profile under load, a solve's share went to searching for outside sources (4.3 s of threads' time in all), fitting patches (3.8, on four facets), fitting blocks (3.5), and searching for lines (2.9) and changes (2.1).
SciPy's imports cost each facet worker 0.3 s, once. We estimate none of these at over 2% of the run on 32 cores, and changed none.

## On 24 machines

At 6cc5e213 a round took 3 to 6 s, where it had taken 3 to 9, and restoring took 7. A quarter of the cores' time is still not the workers' own code, and we do not know whether that is page faults or locks.

A solve with screens then finished in 5 to 9 s, with one host at work. We have no profile of that. One part of it measures the taps' misfit in each interval, for all 2,000 antennas at once and on one thread. It now takes 128 at a time, on the worker's three threads.

| one interval of random screens | before | after |
|---|---|---|
| seconds, if they need no smoothing | 0.08 | 0.03 to 0.04 |
| seconds, if they are far too rough | 3.8 to 4.4 | 1.7 |
| MB for one thread | 92 | 7 |

The misfit and the smoothed screens' sum agree to 1e-7. What this gains on real machines was not measured.
