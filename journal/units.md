# Cutting an observation into units

## The problem

A unit is a set of whole chunks, and is gridded into subgrids of its own. Where two units overlap
on the grid, both transform the overlap and both send it to every facet. The first cutter halved
units at the median until all cost the same, and halved the last ones again to even out the end.
For `karoo` it planned 3.2e5 core-seconds, of which the samples needed 2.4e4: it kept halving units
whose cost was all area, and each half covered nearly the same area as before.

The figures below are the planner's own estimates, for 20 gridders with 3 GiB each.

## Options

**Units as regions of the grid, reading each chunk as often as it is needed.** No overlap at all.
Not built: a predicted chunk would be put together from several units, and a ledger would count
parts of chunks. Before paying that, I measured what there was to win, by planning for one gridder
with ample memory:

| core-seconds | first cutter | priced cuts | priced cuts, finer chunks | one gridder |
|---|---|---|---|---|
| `standin` | 543 | 426 | 372 | 351 |
| `wide` | 742 | 463 | 426 | 365 |
| `cored` | 77 | 58 | 55 | 49 |

With the two changes below, overlap costs 6 to 17%, so units stay whole chunks.

**Priced cuts (chosen).** Cuts are tried at three places along u, v and w, and the cheapest is
made only if it is needed for memory or balance, or is nearly free. Cuts are dear in the sparse
outer plane and free in the dense centre. So the outer units are large and go first, and the
centre supplies many small ones for the end of the pass. Skew helps here.

**Finer chunks where data are sparse (chosen).** A unit is at least as broad as its chunks. Ingest
now halves a group of rows until it spans a sixteenth of the longest baseline or is down to an
eighth of a chunk. That gives `standin` 6,300 chunks instead of 2,250. Going on to a thirty-second
saved another 7% with 25,700 chunks, each of which costs a durable write.

## What is still wrong

Small caps hurt: at 1 GiB a gridder, `standin` costs about 30% more than at 3 GiB. So do broad
chunks, which no cutter can mend: streamed `karoo` planned an exchange of 1 to 2 TB for 16 dumps,
until its chunks were cut another way (`karoo-chunks.md`).

## Wrong guesses

- That equal cost was the goal. Equal finishing times are, and unequal units get there more cheaply.
- That a layout could be chosen on every thousandth chunk of a vast table. Thinning hides overlap,
  and chose the narrow kernel for a plan that cost twice as much. The layout is now chosen on units
  cut from the whole table.
- That the cost model could leave out storeys. It chose the widest subgrids with storeys of 9 slabs,
  each of which pays for 16 layers.

## Handing them out

A gridder may have a second unit queued, so that it reads one while it grids the other. At first it
got one whenever as many units were waiting as there are gridders. But the first units are up to
three quarters of a gridder's whole share, so a unit queued behind one of those ended last. Now a
unit is queued only if both will end before the rest of the pass does. The share of the time that
gridders are busy, in 20 simulated passes with each unit's cost wrong by a random 20%:

| gridders | `standin` before | after | `cored` before | after | `wide` before | after |
|---|---|---|---|---|---|---|
| 8 | 98% | 98% | 99% | 99% | 87% | 86% |
| 16 | 90% | 97% | 89% | 97% | 89% | 89% |
| 32 | 88% | 97% | 85% | 96% | 83% | 83% |

`wide` does not gain, because its units go in the order of their w-planes. Reading this rule also
showed that a small run's last units waited for an idle gridder, of which a long run leaves none.
With several runs active, units are now always queued.
