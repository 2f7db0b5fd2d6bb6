# Campaigns in the simulation

[The simulation](../docs/simulation.md) runs the real cluster code in virtual time. This page records what it has
been asked, and what it found.

## What the first version did not exercise

Its first 12,000 faults found nothing, so we looked at what they had reached.

| gap | how we knew | what changed |
|---|---|---|
| No solve, self-calibration or sub-band ran, and every request held one chunk | the list of kinds | Observations now have times, antennas, sources and gain errors. There are eight kinds of run |
| 1.5% of faults hit a step of a commit | the summary | Each new trap replaced the one that was waiting. Traps now wait until they are sprung, and 4.5% hit one |
| A 64-pixel image cleans on one facet | `planning/cleaning.py` | The smallest facet is 16 pixels in the simulation |
| Nothing checked the fence, or that a run resumes | reading the judge against the promises | Two new checks. The planted bug `no-fence` shows that the first can fail |
| 190 objects were left behind in every 1,000 faults | the summary | Each must now be excused by a delete that a power cut undid, or by a late write. All were |

A planted bug must break the promise that it is aimed at. `delete-before-commit`, which 125 tests of a copy of the
coordinator had let through, is caught at the moment of the delete, with no crash needed.

## Speed

A profile is flat: the product's gridding, planning and coordinator take about three quarters of the time, and no
function takes over 4%. Importing radler and astropy before forking, collecting garbage less often and not building
Ray's command line took 1,000 faults from 33 processor seconds to 25, although the runs became longer. We did not make it
faster by striking more often, because then few runs end between faults and few answers are checked.

## The coordinator's work

`python -m tests.simulation.scale` runs one invert with no faults. Nodes have 8 gridders, and a unit takes about 20 s.
Every image was within 7e-8. Calls are exact. Processor times are from a crowded machine, and leave out Ray's own cost for
each call, so compare them only with each other.

| nodes | units | facets | calls to `collect` | all other calls | processor seconds | ms a unit |
|---|---|---|---|---|---|---|
| 64 | 1,000 | 16 | 15,974 | 4,267 | 5.5 | 5.5 |
| 64 | 2,000 | 16 | 31,782 | 6,084 | 10.4 | 5.2 |
| 64 | 4,000 | 16 | 63,228 | 9,249 | 18.2 | 4.5 |
| 64 | 2,000 | 4 | 7,959 | 6,221 | 5.7 | 2.9 |
| 64 | 2,000 | 64 | 3,097 | 6,375 | 8.2 | 4.1 |
| 64 | 2,000 | 256 | 3,130 | 7,199 | 10.1 | 5.0 |
| 16 | 2,000 | 16 | 31,921 | 11,476 | 8.7 | 4.4 |
| 125 | 2,000 | 16 | 31,901 | 5,104 | 13.0 | 6.5 |
| 250 | 4,000 | 16 | 62,783 | 6,330 | 22.1 | 5.5 |
| 500 | 8,000 | 16 | 117,343 | 12,080 | 45.6 | 5.7 |
