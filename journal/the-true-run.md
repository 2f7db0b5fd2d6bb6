# The true run, rehearsed again

**The question.** The rehearsal gave 6f4d27a4 4.6 hours for the true self-calibration behind an ionosphere, beside an ingest. The aim was 0.7 of that commit's figure, by a rehearsal that had first been mended.

    python -m benchmarks.rehearsal selfcal --screens --ingest 20 --small-every 0 --jobs 3

**The answer is 2.4 hours, against 3.6 to 3.9 for 6f4d27a4, which is 0.63 to 0.67.** Every figure here is an estimate. Of the fall from 4.6, 0.7 to 1 hour is the rehearsal's own correction or this machine's speed, and no gain.
The image of the recorded sky is [somewhat worse](#how-far-to-trust-it) than that commit's.

| pair | 6f4d27a4 | its roofline | later code | its roofline | ratio |
|---|---|---|---|---|---|
| with bb010dbb | 3.65 | 2.25 | 2.43 | 1.76 | 0.67 |
| with 67cad27b | 3.86 | 2.35 | 2.44 | 1.80 | 0.63 |

Both commits had the same rehearsal, and each its own plans, costs and recorded run. Those of a pair began together on the same 24 cores of a crowded machine, and so did their recordings. A rehearsal took 9 to 13 minutes.
With no ionosphere and no ingest, 67cad27b takes 1.45 hours, and its roofline is 1.04. That was rehearsed once, and 6f4d27a4 not again.

## Where the hours go

This is the second pair. The roofline is the time if cores, disks and links were evenly used, at each commit's own cost of a unit.

| | steps at 6f4d27a4 | hours | roofline | limit | steps at 67cad27b | hours | roofline | limit |
|---|---|---|---|---|---|---|---|---|
| thinned passes that solve | 14 | 0.63 | 0.34 | cores | 8 | 0.25 | 0.13 | cores, and the ends of a short pass |
| wider passes that solve | 4 | 0.55 | 0.35 | the homes of the gains | 2 | 0.19 | 0.15 | cores |
| other passes over samples | 11 | 0.32 | 0.19 | hosts | 7 | 0.15 | 0.11 | hosts and disks |
| rounds and restoring | 26 | 0.54 | | 64 hosts' cores | 15 | 0.15 | | the same |
| the density | 1 | 0.32 | 0.31 | disks | 1 | 0.31 | 0.31 | disks |
| the PSF | 1 | 0.18 | 0.17 | disks | 1 | 0.18 | 0.17 | disks |
| the read | 1 | 0.76 | 0.63 | uplinks, homes and cores alike | 1 | 0.68 | 0.58 | the racks' uplinks |
| deltas | 2 | 0.39 | 0.35 | homes and disks | 2 | 0.37 | 0.35 | disks |
| planning and export | | 0.17 | | one machine | | 0.16 | | one machine |
| **all** | **60** | **3.86** | **2.35** | | **37** | **2.44** | **1.80** | |

The gridders compute for 53% of the steps' time before, and 62% now. The coordinator's loop is busy for 29% and 40%, and limits no step.

## What each change gains

The first row gives the new steps the old prices. The others share what is left, so each is a gain on the shorter schedule, and would be larger on the old one.

| change | hours | how we know |
|---|---|---|
| [fewer steps](one-schedule.md) | 0.92 | the table's prices. For rounds that is their mean |
| [gains kept on each node](gains-on-each-node.md) | up to 0.2 | 6f4d27a4 with the same costs and free gains took 3.58 hours, or 0.27 less. This is that saving in the steps that remain |
| [cheaper rounds](cheaper-rounds.md) | 0.16 | the recorded CPU seconds |
| [quicker squares](squares-eight-at-a-time.md) | about 0.13 | the rest. Most of their gain in the read is hidden behind the uplinks |
| [planning](planning-on-several-cores.md) | 0.01 | its CPU time. The rehearsal sees neither its threads nor its reading of the table |
| [dealt sums](dealt-sums.md), [slow hosts](starved-hosts.md) | none | The true run's sums already reached every facet, and no rehearsed machine is starved |

## What stands in the way

- **Bytes, for 1.54 of the 2.44 hours.** The weights cross the disks six times: the density reads them and fills the caches, and the PSF, the read and two deltas read them again. Those five passes are within 2 to 16% of their rooflines.
  So quicker arithmetic gains almost nothing there. The density's cores need 0.15 of its 0.31 hours, the PSF's 0.07 of 0.18, and the deltas' 0.26 of 0.37.
- **Only fewer such passes would help.** One delta less is 0.19 hours. A PSF that was gridded in the read would save up to 0.18, but needs twice the facets' memory. A density that filled no cache would still take 0.27 for the uplinks. None was tried.
- **A thinned pass takes nearly twice its roofline.** One of 123 s had 3 s of loading, 66 of computing, 6 of cores that facet workers took, 13 of waiting for the dense model and for data, 16 for its last units and their delivery, and 18 of finishing. Over all passes of samples that is 0.2 hours.
- **Rounds use 64 machines of 500,** and one client exports 16 images. Together that is 0.28 hours.

## What was mended

| fault | now | what it had hidden or added |
|---|---|---|
| Gains cost nothing to read. | A probe takes the real operation through every dump with tiny chunks, and notes which tables it asks for again. A few nodes' units are replayed through their caches. The homes serve the pieces, and the gridder waits. | 0.27 hours. At 6f4d27a4 the PSF asks for 40 TB of a table of 0.8 GB, and the nodes fetch 10 |
| Sums were spread evenly. | The probe says which facets get each kind. | nothing at the true size, where each gets 16 GB of a thinned solve |
| Loading, finishing and repeats were multiplied with the sample of units. | Only what grows with the units is. | With one unit each, the thinned PSF had taken 76 s for 55. Deltas had seemed bound by the coordinator |
| Screens were charged by visibilities, from four units. | Six units are sorted by their density, and the rest of their time is fitted to both area and visibilities. | Outside the transform a visibility takes 240 to 12,000 ns. So dense units were about twice too long, and made a tail of a minute in a thinned pass |
| Two units for each gridder were rehearsed. | Four are, which is all of a thinned pass. | One took 315 s for 262, so a smaller sample still overcharges |
| Every round took the first one's time, by the clock. | Each has its own recorded CPU time. | By chance the sum was about right |
| The cores that facet workers take were left out of the extrapolation. | The column `gridders` has them. | a few per cent of the cores |
| `--keep` waited for ever under other science. | What is kept is named by the code that made it. | |
| Stand-in gains and the times of small runs followed `PYTHONHASHSEED`. | They do not. The coordinator's own sets still do, so it may choose other gridders. | One test failed for some hashes. It showed that a small run asked every gridder while it waited for its lent ones, which it no longer does |

These were mended before any pair had ended, but not blindly: we had seen 2.40 hours for the later code when we mended the second of the wrong turns below.

## How far to trust it

- **Whole units agree with the stretches.** `benchmarks.true_pass` ran ten of each plan. A thinned solve with screens took 466 and 323 ns, and the read 84 and 69. The first pair's cores come to about 480 and 290, and 85 and 73.
- **CPU time itself varies.** The same six stretches took 600 ns, and 450 a quarter of an hour later. The older commit is bound by cores for longer, so a crowded machine flatters the ratio.
- **Real machines.** [The runs](the-short-schedule-on-real-machines.md) on 24 and 64 took 452 and 366 s. The estimates, made from slightly earlier code before we knew that, were 625 and 435. Earlier runs had taken 1.4 to 1.9 times theirs.
- **One sky of 600 antennas and two dumps makes all the decisions,** and it guided the new schedule. With a seed that had not (503), 6f4d27a4 made one thinned solve less and 67cad27b one wider solve more. At the two pairs' prices that is 0.70 and 0.67.
- **The shorter run's image is not as good on the recorded sky.** It has 1.19 times the noise and an artefact of 143 sigma, where 6f4d27a4 has 1.12 and 39. With seed 503 both miss the aims alike, at 1.26 and 1.27, and 360 and 325 sigma.
  At fd8a5829, which restores points at an edge, the recorded sky takes the same steps and ends at 1.18 and 111 sigma. [The schedule's page](one-schedule.md#what-stands-in-the-way) finds 1.19 before its changes too, but puts an artefact of that size down to dropping the second clean.
- Fitting gains takes only as long as in the recorded run, though the true table is far longer. Densities cost nothing to read. The model is dense, and no machine fails.

## Wrong turns

- The first mended figure for 6f4d27a4 was about 4.2 hours, and its thinned passes took twice what any resource needed. We suspected the product. A timeline showed a few hundred gridders at work for the last minute, on units that the rehearsal itself had made too long.
- We then scaled the screens by the plan's seconds for a stretch. Those repeat the unit's fixed costs, so the read's cores came out about a tenth too cheap.
- Counting each node's cache by the product's own code would have copied some 15 GB for every kind of pass. So `tables.py` models that one cache, and must follow it by hand.
