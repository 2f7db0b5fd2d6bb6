# Loose ends under faults

Weaknesses that the [audit](audit.md), the [campaigns](fault-campaigns.md) and the
[recovery trials](recovery-and-overload.md) had left. Figures are from four cores of a shared machine.

## A run that always crashes its facet workers

It was retried for ever. We considered three ways to tell it from a spell of outside kills:

| | |
|---|---|
| count deaths | any long enough spell reaches any count |
| have the worker leave a note on SIGSEGV or SIGABRT | exact, but blind to a hang and to the kernel's kill; not built |
| try the run alone, with rests in which a killer would show itself | chosen (7077672), as for units |

A unit's rest is 2^n times its last trial. For kills at random that convicts 1 in 3 x 5 x 9 = 135
series of trials, which is too many for a long spell. Resting for 2^n times *all* the trials so far
makes it 1 in 15 x 13 x 9 = 1,755. Both figures are worked out, not measured. Trials begin only after
three deaths with no gain between them, in memory or in the store, so a few kills cost no rest.

The test aborts every worker that writes the run's tile: the run failed after 40 s, and the one beside
it completed. Sixty kills of facet workers in four minutes put runs on trial and failed none (campaign 28).
The price: a run that crashes minutes in takes 34 times as long to convict, though others use the
cluster in its rests; and a new coordinator starts the count again.

## Interrupted uploads of models

Deleting old tiles by their age would make safety rest on a clock, and would race with a commit that
had just listed them. So the collector first spends the model's id, in the same catalog key that the
commit needs. A wrong guess then costs a refusal, and never a model that lacks a tile. Idleness is an
hour on the coordinator's own clock, so a cluster that never lasts an hour collects nothing.

## Wild coordinates

A footprint is made at ingest, when the grid is not known, so one row of 6,000 km made the planner
refuse a run. Storing more boxes for each chunk would have enlarged a table that is already the
planner's burden. Instead admission reads again the chunks that reach three times too far, 1,024 at
most. On the four stored presets it reads none. Looking at 1e7 footprints takes 0.7 s.

The same row also spoilt ingest's grouping, which scales with the longest baseline, and a w of -1e300
crashed it. On `standin` with 64 channels, 16 dumps and 4,096 pixels:

| | chunks | planned core-seconds | exchange, MiB |
|---|---|---|---|
| no wild row | 956 | 46.1 | 544 |
| one, left out of the plan | 158 | 54.0 | 1,126 |
| and out of the grouping's scale | 1,284 | 49.2 | 731 |

An invert also leaves out a flagged row that is *on* the grid with a wild w. A predict must fill it,
so it plans for that w, or is refused with the advice to check the coordinates.

## The recovery that took 34 s

We could not reproduce it. Seven trials of `worker split` on the code as it was streamed again after
9, 9 and 9 s alone, and after 10, 9, 9 and 16 s beside a fault campaign on the same cores. Those 9 s
are Ray's health check. Reading the code found one thing that would make a rate wander as that one
did. In a replay only the heirs of the lost facets have work, so the median worker took no time, and
an heir was "three times slower" whenever gridders waited: its facets were moved, and then those of
the next heir. A test of the schedule shows it, and d711069 mends it. None of the seven trials moved a
facet, so this is a suspect and not the proven cause.

## Two damaged copies of a checkpoint

We had thought reading back useless, because it does nothing about later damage. But the two copies
are written together, so one spell of bad writes spoils both, and the last good checkpoint was then
deleted. One copy is now read back first, at the cost of a read for every two writes. Against later
damage, progress must either fall or overstate. It still overstates, and `lost_progress` says by how much.

We looked again for something better, and built none of these. Counting only the checkpoint before
the last, and keeping both, doubles the store's room and moves the same failure to four copies. Reading
checkpoints again now and then finds damage while the facet is still in memory, but only shortens the
time in which it can strike. Progress of 0 until the end is never wrong, and tells nobody anything.

## The sampled check

It divided the misses at 32 pixels by those pixels, and the median pixel of `cored` is a twentieth of
the rms. Dividing by the whole image's rms then erred the other way, because half or more of the
squared error lay in the brightest 64th of the image. So 16 more pixels are drawn in proportion to
power. On `cored` with 16 channels, 8 dumps and 2,048 pixels, for two seeds:

| | all pixels | old | by the whole rms | with bright pixels |
|---|---|---|---|---|
| Skyfacet's image | 8.2e-8, 6.3e-8 | 3.1e-8, 4.2e-8 | 2.7e-8, 1.4e-8 | 4.6e-8, 4.8e-8 |
| the truth plus even noise | 3.0e-7, 3.0e-7 | 3.0e-6, 2.2e-6 | | 3.0e-7, 2.9e-7 |

A sample can miss the worst pixel, so a figure within a factor of two of the limit needs the full check.

## Default sizes

| machine | command | nodes x cores | gridder, facet worker (MiB) |
|---|---|---|---|
| 2 cores, 24 GiB | `up` | 4 x 1 | 1,726, 2,589 |
| | a job alone | 1 x 2 | 2,048, 14,964 |
| 32 cores, 125 GiB | either | 4 x 8 | 1,250, 15,000 |

Each uses 80% of the memory, and gets a plan for all four stored presets. On 8 cores with 8 GiB, `up`'s
caps added up to 123%, so cores that memory cannot afford now get no gridder. With 1 GiB to a core,
`standin` and `wide` are still refused until the user raises `--gridder-memory`, as the refusal says.
