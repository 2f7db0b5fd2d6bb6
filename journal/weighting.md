# Weights without the whole grid, the beam, and residuals

Times are from a shared machine with a load of 20 to 28 on 32 cores, so only their ratios mean much.

## Whose weights

Users will compare with WSClean, so we took its definitions, and checked each against version 3.1:
the grid is that of the *padded* image, cells are found by floor and not by rounding, and tapers and
limits in wavelengths are taken at a cell's corner, after the density. Images and PSFs then agreed to
4e-7 to 5.5e-7 under four sets of options.

Its rank filter is on by default. It needs each cell's 16 x 16 neighbours, and so a halo around every
tile, and it makes "uniform" something that no formula gives. We left it out, and measured what that
changes: 4% and 10% of a uniform image of two sparse observations, 1.4% and 1e-6 with Briggs 0.3.

## The beam, where we guessed wrong

We expected the same least-squares fit to give the same beam. WSClean's major axis was 3.21 pixels
where ours was 3.01, and 4.2 against 8.1 on a cored array. We first blamed the size of the box, but
boxes from 10 to 256 pixels moved the first of those by less than 0.001. We then supposed that its
solver stops early. In fact it subtracts the middle pixel from an unsigned index, so that three
quadrants lie infinitely far away. A fit to the one quadrant gives its beam to 1e-4 of the peak, and
the test now shows that. We keep all four, since a beam should not change when the sky is mirrored.

## Where the density is summed

At 65,536 pixels the half plane has 3.1e9 cells, 25 GB in float64.

| | | |
|---|---|---|
| each unit sums its own cells, and needs no pass | units overlap, and the dense middle is shared between many | wrong answers |
| each unit writes its patches to the store, and a second step merges them | a second protocol, and the store is written once for each unit | not built |
| shards resident on the facet workers | the invert's schedule, ledgers, checkpoints and moves, unchanged | **chosen** |

Only what is accumulated differs (`Resident`, `Gridding`). Tiles are dealt to shards like a
chessboard, because blocks would send the dense middle to one or two workers. A unit's patches take
8 bytes a cell where its subgrid images take 16, so the invert's plan bounds the pass; a test checks
that on three presets. Tiles are stored in float32, which left weights within 2e-7.

The pass reads whole chunks, though it needs only their weights, since one checksum covers both.

## Finding each sample's cell

Every weighted pass pays for this. Core-nanoseconds a sample, on 30 scattered chunks:

| | density, `standin` | `cored` | Briggs weights, `standin` | `cored` |
|---|---|---|---|---|
| NumPy, with the factor worked out for each sample (3dd65ec) | 24 | 22 | 38 | 24 |
| native, with factors for a whole tile at a time | 8 | 13 | 12 | 15 |

A taper alone went from 12 or 13 to 14 or 15. Scattered chunks are the worst case for the second design,
as each one meets new tiles.

## Residuals

A unit keeps only condensed samples, and weights differ from channel to channel, so the subtraction
cannot be done on the condensed values. Holding a unit's chunks until its model has been degridded
would take memory that no plan bounds. So the tracks are made from the chunks' heads, as in a predict,
and the chunks stream past afterwards. The one sort serves both directions.

An invert drops a facet once its tile is written. Here that would hang the run: a facet that is lost
later needs units replayed, and each of those needs every facet's model. `ResidualSchedule` keeps
finished facets, and loads them again if they are lost.

## What the steps cost

`python -m benchmarks.imaging`, on 2 nodes of 2 cores. Seconds, with Briggs weights in the last three:

| | invert | predict | density | PSF | residual | residual's facet worker, peak and plan |
|---|---|---|---|---|---|---|
| `standin`, 2 dumps, 2,048 pixels | 3.3 | 3.8 | 0.8 | 3.5 | 5.6 | 276, 525 MiB |
| the same, another seed | 4.0 | 4.8 | 1.2 | 4.3 | 6.0 | 286, 526 MiB |
| `cored`, 6 dumps, 4,096 pixels | 7.4 | 8.1 | 2.3 | 8.4 | 15.2 | 572, 862 MiB |
| `standin`, 2 dumps, 8,192 pixels, w depth 10 | 14.6 | 14.8 | 2.5 | 16.6 | 27.9 | 1,792, 2,457 MiB |

The first two had errors below 9e-8; the answers of the last two were not checked. Gridders peaked at
406 MiB or less in every step, where their plans allowed 644 or more. A weighted PSF took 5 to 14% longer
than a plain invert, and a weighted residual 68 to 98% of a plain predict and invert together.

The PSF is a pass of its own. Making it with the image would save reading the data once, and would
double the facets' memory and the exchange.
