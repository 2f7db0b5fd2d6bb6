# Planning units for rays and lattices

## The problem

The planner knew a unit by its box in (u, v, w), and assumed that it held all its samples. Three things
changed. Chunks became polar cells, whose boxes are mostly empty along a diagonal. The transform now
streams samples through a budget of memory, and through a lattice where rays are dense, which depends on
the ranges of direction and slope. And the true run's table grew to 7.3e7 footprints, or 4 GB.

## Decisions

**Two bounds on a unit.** A unit has a box and a polar region, and its towers are foreseen from whichever
is smaller. Against the towers of real units, summed over ten units of a plan, the truth as a share of
the estimate was:

| | towers | points of images | points of layers |
|---|---|---|---|
| `wedge` | 1.00 | 0.98 | 0.91 |
| `standin` | 1.00 | 0.92 | 0.85 |
| `cored` | 1.00 | 0.92 | 0.77 |
| `wide` | 1.01 | 0.81 | 0.84 |
| `karoo`, 8 dumps | 0.81 | 0.75 | 0.65 |
| a snapshot | 1.00 | 0.85 | 0.53 |

One dump lies in a tilted plane, so each of its towers is far thinner than the unit. The model does not
see that. Fitting a plane to each unit would, for nine more sums in every box; it was not tried.

**Cuts by bins, along seven axes.** The old cutter sorted a unit's chunks along three axes and tried three
quantiles. Chunks are now dropped into ten bins along each of u, v, w, radius, direction, slope and time,
and every edge between bins is tried. Bins are powers of two wide, so cuts in direction fall on ingest's own edges.

**How many units.** The simulated length of a pass, in core-nanoseconds a visibility, with each unit's cost
wrong by a random 20%, and the number of units:

| | `standin`, 8 gridders | 32 | `cored`, 32 | `wide`, 32 | `wedge`, 32 |
|---|---|---|---|---|---|
| halving more readily | 46.8; 111 | 50.7; 211 | 39.0; 114 | 460; 185 | 19.2; 173 |
| the old thresholds | 47.1; 98 | 49.7; 180 | 38.7; 108 | 451; 155 | 19.4; 133 |
| less readily (chosen) | 47.3; 74 | 49.5; 131 | 38.6; 73 | 449; 111 | 19.4; 79 |
| the old, with 18 bins | 47.0; 109 | 48.7; 192 | 38.7; 122 | 459; 169 | 19.3; 138 |
| the old, with 512 MiB for samples | 45.6; 72 | 49.7; 181 | 38.8; 108 | 447; 156 | 19.6; 143 |

It hardly matters, so the fewest units won. What did matter for `wide` was to give up the order of planes
where facets can hold them all: on 32 gridders that took 260 units down to 155.

**Batches along a curve.** A unit that outgrows its budget runs its towers once for each batch. In time
order every batch would cover the whole unit, so such a unit's chunks follow a Z-order curve. The
alternative was one batch to a unit, which by calculation makes 240,000 units of the true run.

**Groups in place of a table.** Pages are merged as they are read, 2 million chunks at a time, into 2 to 3
million groups in all. The other design was to build the tree from a sample and then send every chunk down
it. That reads the table twice, and a rare wide chunk that the sample missed would break the bounds on memory.

## The cost model

Sixteen terms were fitted to 184 real units of 46 plans, on a crowded machine. A unit's rms error was 24%, and 16%
when they were fitted again to the faster transform, with less load.
Left free, the fit set the terms for images and contributions to 0, to make up for the layers that it
overestimates in sparse data, so those three are held near their first values.

Six real units of the true run's plan, picked by cost, took 1.02 to 1.21 times their estimates. They
exchanged 0.75 to 0.98 times what the plan said. Their images reached 0.66 of the bound, and the rest of
their memory 0.65.

The bound on images is not proved, so it was tried on 11,000 random sectors of the plane. Two exceeded it, by
at most 2%: each was a single tower whose size was rounded far up. It now allows for that. The search was then repeated with 30,000 sectors,
some of them the same. None exceeded the bound, and a few met it exactly.

## Wrong guesses

- That the cheapest cut is also the one to make at the end of a pass. It peeled small pieces off the long
  units of the rim, and 2,000 gridders on 32 dumps of `karoo` were busy 77% of the time. Weighting the
  larger half far more there gave 95%, for 0.5% more work. More rounds of such cuts gave nothing.
- That a slow plan is better than none. With room for one plane of three, sparse `karoo` planned 34 times
  the work that it needs with room for three, and said nothing. That is now refused, with the memory to give.
- That larger images for a unit, or smaller chunks, would mend sparse data at 65,536 pixels. Three times as
  many chunks and twice the memory together took the exchange only from 27 times the input to 19.
- That any 48 neighbours could be merged. The widest chunks stay within their bound only because they have
  few rows, and a group of them took a third of a gridder's memory from every unit. Leaving wide chunks alone
  was not enough: with another seed, narrow ones that crossed made a group of 1,100 MB, and the plan had 143,000
  units and an exchange of 3.2%. Judging the group itself gave 56,000 and 2.3%.
- That facets miss a plane as often all through a pass as at its worst moment. The first true plan had four
  fifths of its cost in folds. That went away when this and the next guess were mended together.
- That a layout chosen on one cut of the units would suit the next. The planner now keeps the cheapest of up
  to three whole plans.

## What is still wrong

Sparse data at 65,536 pixels plan, but are dear. 60 GB of `karoo` exchange 6 to 10 times their input if the
dumps are consecutive, and 20 to 45 times if they are spread over four hours. A subgrid of 64 facets has 200
cells of margin however few rows cross it, and the bound on a sparse unit's images is 2 to 5 times the truth,
which keeps units small. The true run gains little from lattices, since units that are long enough for one
coordinator are too large for them, except near the centre.

## A gridder's memory, as the plan treats it

| what | how the plan treats it |
|---|---|
| a unit's subgrid images, twice over, and a third time in a residual pass | a bound, which limits the unit's area |
| its rows' coordinates, about 400 bytes a row in each chunk | a bound, which limits the unit's length |
| the scratch of one tower | a bound, which limits the width of a subgrid |
| lattices and waiting samples | a budget, `sample_bytes`, that the unit keeps to by running its towers in batches |

Only the budget rests on a guess, and a wrong guess costs time alone. It is 256 MiB in a short pass,
where faulting in fresh pages would cost more than extra batches do. The chunks of a unit with several
batches follow a space-filling curve, so that each batch fills only a part of the towers.
