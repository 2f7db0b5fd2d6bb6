# Accepting the true run with default settings

**The problem.** We gave the API's own code the table of the 400 TB run, of 7.3e7 chunks, and nodes with default limits. It refused the
self-calibration on nodes of 64 GiB and of 256, and advised regrouping, which would have made the same chunks again. Our earlier plans for that size had all
been given gridders of 4 to 12 GiB by hand, while the default stopped at 2.

All figures are from single runs on a crowded machine, for 500 nodes of 8 cores and 64 GiB. Such a node has 50.6 GiB for its workers.

## What fits

| a gridder's cap, GiB | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| chunks too large for it, with 6 sub-bands and 3 terms | 24e6 | 9.8e6 | 5.8e6 | 3.0e6 | 1.7e6 |
| with a flat model | 2.3e6 | 720,000 | 70,000 | 3,700 | 0 |

A plan may have a million parts. **So spectra do not fit such nodes, however their memory is divided.** With 4.5 and 14.5 GiB, and the oversized chunks simply left out,
they needed 225 facets and gridders of 7.5 GB. With 9.5 and 25 GiB the thinned passes were refused for holding too few w-planes, and 27.3 GiB would have done.
That waits for facets whose terms and sub-bands can live on different nodes. Until then the run takes the flat model that any cluster with too little memory gets, with its warning. [It has since been made to fit.](units-of-one-sub-band.md)

We guessed that raising the cap would be enough for that. It was not: with 4.5 GiB, the plan still needed 6,050 MiB.

| change, each added to those above | a gridder needs, MiB |
|---|---|
| scratch is sized for one chunk, and not for a group of 48; and a message holds at most one facet's gain sums, which took its bound from over 400 to 105 MiB, three times over | 4,430 |
| groups are narrower in a pass that has a model | 4,082 |
| room for the largest result is that of one chunk, and not one's images and another's sums | about 3,850 |

A cap of 4.3 GiB allows 4,075. That leaves the facet worker 16 GiB, with which it holds 5 of 13 w-planes. With 14.5 it held 3, and refolding took 890,000 core-seconds in place of 7,000.
Hence the rule for the caps: once a facet worker has 16 GiB, gridders get the rest, up to three quarters of all. Nodes of 32 GiB or less are as before, except that
few cores may now have over 2 GiB each. The price is that the facet worker of a large node has less than it had.
Where nodes are to spare, the planner now also tries more facets if refolding would take over two minutes.

## The time of planning

| change | effect |
|---|---|
| the chunks to cut are counted before any is read | the plan with spectra is given up after 3 s, without cutting half a million chunks first |
| the spare plan, with a finer kernel, reuses the first one's parts and groups; it is cut once at most, and its refusal does not search for what would fit | 35 s, where the first plan takes 180 |

The whole self-calibration is then planned in 200 s of CPU time and 4.6 GB, and an invert in 100. That is still within one request.

**The array of another seed took far longer.** Its main plan fitted too, but its spare plans passed the early test, were cut, did not fit, and were tried again with smaller facets.
We stopped it after 18 minutes of CPU time, in the third spare plan for all the data, and so did not see it accepted. Making spare plans only when they are needed would remove that.

We also tried to refuse a spare plan early, by planning only the 2,000 broadest chunks. Finer kernels hardly enlarge subgrid images, so that told nothing, and it
refused for refolding where the whole table would not. It was dropped.

## One small node

A plan was made for the smallest caps of any node. Planning for the median instead would idle half of a mixed cluster in every pass, since a plan grows with its room.
So the smallest tenth of the workers are left out, and the smallest third only if the pass is otherwise refused. The scheduler already gave small workers only what they could hold.

**A vast spare plan now gets one faceting if gridders cannot hold it.** For the second seed, going from 64 facets to 81 took a gridder only from 1.65 to 1.47 times its cap, in 68 s.
That run is now accepted after 583 s on a crowded machine. None of its three finer plans fits, so an image that missed its accuracy would warn, and not be made again.

## The plan, in short

The run that Skyfacet was designed for, of 400 TB and 65,536 pixels, is accepted with default settings on 500 nodes of 8 cores and 64 GiB.
Its self-calibration has 3 spectral terms and 6 sub-bands there. By the planner's estimate, a full pass has about 130,000 units and exchanges 80 TB of subgrids.
[Its plan](../docs/performance.md#the-plan-for-400-tb) has been checked against real units, and [a rehearsal](../docs/rehearsal.md) estimates its time.
