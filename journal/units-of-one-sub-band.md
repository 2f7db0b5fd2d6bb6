# Fitting the true run's spectrum: units of one sub-band

**The problem.** The true self-calibration, with 3 terms and 6 sub-bands, did not fit 500 nodes of 8 cores and 64 GiB, and fell back to a flat model
([accepting the true run](accepting-the-true-run.md)). A gridder there may plan for 4,075 MiB, of which caches and the idle process take 1,230.
A unit that mixed sub-bands held up to 6 sets of subgrid images, twice for the outbox, and 3 for the model, with 3 geometries and 5 stores of samples.
Its sums for gains, 2,808 bytes a row with 20 directions, counted against the same cap of 342 MiB as its images.

Unless it says otherwise, every figure is the planner's estimate for the rehearsal's table of 7.3e7 chunks, seed 1, and 64 facets.
Exchange is that of 4 sets of subgrids: 3 terms and one residual. "ns" is for one plain invert of a visibility.

## What limits a unit

We cut one sub-band of two blocks with fixed limits, and multiplied by 4.

| images, MiB | rows | samples, MiB | units | exchange, TB | ns |
|---|---|---|---|---|---|
| 300 | 250,000 | 800 | 303,000 | 155 | 29.2 |
| 450 | 250,000 | 800 | 221,000 | 87 | 27.9 |
| 700 | 250,000 | 800 | 208,000 | 77 | 27.9 |
| 300 | 500,000 | 800 | 212,000 | 141 | 29.8 |
| 300 | 250,000 | 400 | 326,000 | 158 | 34.6 |
| 450 | 500,000 | 1,600 | 116,000 | 70 | 24.8 |

So images set the exchange, rows the number of units, and samples the time. Reserving the last row's three maxima at once would take over 6 GB:
5 times the images, twice the sums, and the samples. But no unit needs all three. The median chunk's images take 20 MiB, a hundredth take over 170, and the broadest 600.
Broad units have few rows, and dense ones have small images.

## The design

| change | why |
|---|---|
| a footprint has its frequencies, from the observation's contents | the planner told blocks apart by their fractional widths, and had to assume that a chunk reached two sub-bands |
| the sub-bands' edges move to ingest's blocks, so the 8 blocks make sub-bands of 1, 2, 1, 1, 2 and 1 | with even edges, half of all chunks lie in two |
| cutting begins from one unit for each sub-band, and such a unit degrids and grids with one geometry and 3 stores | |
| the limit is on each unit's total, and each unit is told its own room for samples, which is more in a pass that does not solve | no unit needs every maximum |
| a unit that surely has one batch of samples need not keep the model's images, and one chunk always has | no chunk of the true run is cut into parts any more, where a million would have been |
| the outbox keeps room for one largest result and an eighth of a gridder, if it cannot have two | such a gridder gets its next unit only when it has finished one, which matters little when units take 30 s |
| a cut is marked down for every limit that a half still exceeds, and not only for its images | 141,000 units, from 184,000: cuts that rows forced had peeled off slivers |

That plan had 139,000 units and 84 TB of exchange. With the changes further down, it is as follows. A node of 64 GiB lets its workers take 50.6.

| nodes, cores, GiB | seed | units | exchange, TB | the thinned plan's units |
|---|---|---|---|---|
| 500, 8, 64 | 1 | 131,000 | 76 | 27,000 |
| 500, 8, 64 | 2, which was not tuned on | 132,000 | 78 | 27,000 |
| 1,000, 16, 128 | 1 | 105,000 | 65 | 41,000 |

A plain invert's plan has 43,000 units where it had 48,000, for the same estimated time.

## Real units

Eight units of a full pass that only images were drawn by their cost, and run once each with 3 terms, on a crowded machine. These are measurements.

| visibilities, millions | 620 | 390 | 400 | 450 | 350 | 120 | 66 | 38 |
|---|---|---|---|---|---|---|---|---|
| batches | 6 | 6 | 7 | 14 | 11 | 5 | 4 | 5 |
| planned ns | 49 | 77 | 103 | 136 | 174 | 233 | 346 | 686 |
| real ns | 47 | 74 | 94 | 151 | 176 | 230 | 345 | 1,004 |

Scaled by those ratios, the pass's transform takes **125 ns a visibility, where the aim was 106**. Repeats of a unit differed by up to 25%.
The 141 ns that it took before was measured with other plans and gridders. About 80% is in the towers, which each batch runs again for each term.
A batch holds three stores. Summing the terms into one as they are degridded would save about a fifth by the cost model, and was not tried.
Ordering a unit's chunks by a k-d tree in polar coordinates, in place of the Z-order curve, gained 0 to 7% on four units, which is within that noise. It was dropped.

The transforms of the fifth and the last unit peaked at 1,480 and 1,280 MiB, of about 2,100 that the plan allows them.
On some of the chunks of two units, in 5 and 10 batches, a source in the corner with 3 terms was degridded to 1.9e-7 of a direct sum. Six pixels of the residual were within 2e-8.

All that was before steps and rows were kept in single precision. Afterwards the same units had a quarter fewer batches, but took 0.86 to 1.14 times as long, in single runs that were not made in turn with the first.
The model's error was then 3.3e-7, and seed 2's plan had 123,000 units and 70 TB.

## What we did not do

- **Sweeping the sub-bands in time**, one after another, so that a facet holds the spectra of only one. With 8,000 units in flight, half of a sweep would be under way at once, and so half of its w-planes.
  Units stay in the order of their w-planes, with the sub-bands interleaved, which also keeps the hosts of all the shards busy.
- **A tighter bound on the sums for gains.** In one dump of each of 16 real units there were 0.4 to 1.6 solutions for each row, where the bound is 2. Counting a unit's dumps would seldom help, since most have fewer rows in each than there are antennas.
  Those sums are not in the exchange above. At 0.9 solutions a row they add about 19 TB to a full pass that solves with 10 directions, and 31 TB with 20.
- **Model images in single precision**, which the taper's correction would magnify beyond the error budget.
- We first blamed the many tiny units on the halving at the end of a pass. Turning that off removed only 400 of them.

## Refolding

The planner refused a plan only if refolding took 10 times the rest of the pass and over 10 minutes, and even then accepted it if 12 more slots would not have helped.
Its estimate took every plane in a window of units to be visited alike, and counted each refold for all the sub-bands, so it could not be trusted with a tighter rule.
We replayed plans through a facet's cache of spectra, with each unit starting when a gridder is free, and counted the folds of a term of the model.

| plan, w-planes | slots | replayed folds | old estimate of refolds | new |
|---|---|---|---|---|
| the true run, 10 | 4 | 13 | 441 | 364 |
| | 3 | 27 | 13,655 | 3,434 |
| | 2 | 807 | 70,104 | 11,366 |
| its 64th, 5 | 3 | 5 | 2,682 | 16 |
| 100 antennas in 2 dumps, 4 | 3 | 57 | 427 | 86 |
| | 1 | 1,159 | 1,405 | 1,364 |
| 400 antennas in 6 dumps, 6 | 3 | 6 | 72 | 310 |

The new estimate counts the visits to planes beyond a stretch's most visited ones, in the order that units really go in. It is still high, which leaves room for stragglers.
A plan is now refused whenever refolding would take over twice the rest of the pass and over two minutes, with the memory that would do. A one-way sweep refolded no less, and ended 3% later.

## The thinned pass

A 64th of the data has 26,600 units where it had 61,000, and holds all its 5 w-planes, so it never refolds. **But its transform costs a 16th of a full pass, and not a 64th**, and its exchange is 27 TB.
Its chunks are spread over the whole of (u, v, w) in every sub-band, so the units' images cover as much with a 64th of the rays. Only a sample that kept whole regions and left others empty could be in proportion.
That would change its PSF, and was not tried.

The rehearsal also found a dense unit of that pass that alone outlasted it. Gains cost the same for each visibility, and the costs had left them out. They now have them.

## The time of planning

| change | CPU seconds, on a crowded machine |
|---|---|
| no chunk is cut, so none is read | not timed apart |
| footprints are joined as bytes, and merged once, 32,768 at a time | reading and grouping: 84 to 57, the latter from a quarter of the table |
| the layout is chosen on a tree that goes on with one unit in 11, and the table is then cut once | 87 to 111 before, and 48 to 57 after |

Two more faults showed only in the whole run. One group that was slightly broader than those which a layout had been tried on made the table be cut twice,
and tallying the thinned view made a fraction of each chunk's weight. The whole self-calibration is now planned in 142 to 145 s, where it took 221 before these changes, and a plain invert in 64 to 77, where it took 93.
About a quarter of what is left is cutting, and most of the rest is reading and grouping the table, which a self-calibration does several times for its thinned view.

The sampled tree's units cost 30% less than the whole plan's, since a few sparse regions weigh much. It ranks layouts well enough, as they differ by only 1%.
So small a difference left the choice to chance, between 76 and 94 TB of exchange. A vast plan now also counts its links' time.

## The rule, in short

A pass of over 100,000 chunks, or of 16,384 pixels or more, gives each unit the chunks of one sub-band, which takes the least memory.
The edges of its sub-bands move to where ingest cut the channels, if that is within half a sub-band, so they may differ in width.
Smaller passes have even sub-bands, and units that mix them.

A gridder's memory is limited for each unit as a whole. What its images, its model and its sums for gains leave is for its samples.
