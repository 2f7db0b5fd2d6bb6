# How thick a w-plane should be

The w-term can be applied in two places: on a subgrid's small image, layer by layer (a tower), or on a
facet's pixels, plane by plane (stacking). A plane's thickness, in slabs between layers, shares the
work between them.

- Thin planes mean a fold of every facet for each plane, more contributions, and 7 extra layers for the
  kernel in each tower.
- Thick planes put layers far from their plane. The w-screen then smears their power across the grid,
  so subgrids need wider margins, and every layer's FFT grows.

`python -m benchmarks.tradeoffs planes` (at 748e812) inverts a shrunken `wide` (1,024 pixels over 30 degrees, 2.5e6
visibilities, 238 slabs, 16 facets) with only the thickness changed. Times are CPU seconds, from a
single run on a busy machine: trust them to about 15%.

| slabs a plane | planes | towers | exchange | folds | total | exchanged MB | MB a spectrum |
|---|---|---|---|---|---|---|---|
| 8 | 30 | 4.24 | 0.85 | 1.76 | 6.84 | 246 | 0.8 |
| 15 | 16 | 3.77 | 0.44 | 0.62 | 4.83 | 149 | 0.8 |
| 30 | 8 | 3.45 | 0.24 | 0.34 | 4.03 | 89 | 0.9 |
| 60 | 4 | 3.26 | 0.13 | 0.21 | 3.61 | 62 | 1.0 |
| 80 (planned) | 3 | 3.77 | 0.11 | 0.12 | 4.00 | 52 | 1.0 |
| 119 | 2 | 4.48 | 0.11 | 0.13 | 4.72 | 46 | 1.1 |
| 238 | 1 | 6.71 | 0.10 | 0.06 | 6.87 | 38 | 1.4 |

A second run, on a busier machine, gave totals of 6.73, 6.12, 5.01, 4.78, 4.92, 4.53 and 6.98.

The images agree to 1e-8, so thickness does not touch the accuracy.

- Both extremes take 1.5 to 1.9 times the best, and the minimum is broad: 30 to 80 slabs are within 12%.
- One might expect wider margins to raise the exchange. It falls all the way, sixfold, because there
  are fewer contributions.
- A spectrum grows slowly with thickness. A facet that kept every plane would need 24 MB at 8 slabs and
  3 MB at 80. It need not keep them all: units are handed out plane by plane, and the spectrum that was
  used longest ago is folded to make room.

## The choice

No one thickness suits every field, since the smear for each slab depends on it. So the planner tries
several against its cost model, together with the width of a subgrid. Here its choice was about 10%
slower than the best in each run, which is within the noise. The time for exchange in this table
has no network in it; the planner's has.
