# Unlike processors lost rows of a shifted run, and served uninitialised memory

Scripts: none. State: fixed.

Found by: an independent review, which gave two nodes different kernels of OpenBLAS.

**How it showed.** With `--centre`, and chunks that were cut into parts, an invert and a predict each counted 1,516 of 1,600 visibilities and failed.
The predict's chunks could still be read, and 21 of their 400 rows held values such as -6.7e13.

**Cause.** A part names its rows by the exact bounds of their shifted baselines, which the planner found. Every gridder and every API shifted them again, by a matrix from BLAS and libm.
Of 5,000 random shifts, none had the same matrix with and without FMA. So the rows on the bounds dropped out, and the chunk was put together in `np.empty`.

## Options

| option | verdict |
|---|---|
| store each part's rows | Not built. A plan may have a million parts of chunks with millions of rows. It would also leave the cells of weights, the neighbourhoods and `Sampling.lot`, which rest on the same baselines |
| store the matrix in the run's view | Not built. A cube's scatter and the client's export shift data without a view, and runs that are already stored would have needed the old code as well |
| always widen the boxes by the rounding | Not built. A redundant array has rows that differ only by rounding on both sides of a cut, and those would be in two parts |
| derive the matrix from the two stored directions in whole numbers | Chosen. It takes 0.3 ms. The baselines then need only single products and sums, which IEEE 754 fixes to the bit |

The sines are correctly rounded, and the matrix product rounds as FMA does. That was chosen so that stored plans keep their meaning: 99.0% of the 5,000 matrices are the very ones that 513317c5 makes on a processor with FMA.
The others differ by up to 2.2e-16. A part's bounds are always those of some of its rows. So if a side of its box touches no row, the plan is such a one, and the box is widened by 2^-48 of each row.

A predicted chunk is now served only if its parts hold every sample once, and each has the number of values that was stored.

Two predicts that 513317c5 had planned without FMA, one complete and one queued, were then read within 1.3e-7. Without the widening, the first was refused.

**What stays.** An earlier predict whose matrix differs, and which has rows within rounding of each other on both sides of a cut, cannot be put together. Its chunk is refused, with advice to predict again.

## The review of the rest

| what several machines work out | verdict |
|---|---|
| the facet that keeps a unit's list of a cube's pieces | It is drawn from a checksum of the shifted baselines, so two attempts at a unit could have chosen two facets. Read, not reproduced; the same fix mends it |
| cells of weights, the test for being off the grid, neighbourhoods, the parts by which an export finds outliers | They rested on the shifted baselines, and otherwise use single operations. The native loops already keep their products from being fused |
| the pieces of a band in which an image describes its weights | Their number came from a logarithm, and now from products. Their edges come from `pow`, but a channel is described rightly in either piece |
| selections, lines, a cube's sub-bands and intervals, thinning | They compare stored numbers, and the chosen chunks are stored |
| groups of rows, regrouping, streamed simulations | They use single operations on numbers that are stored or rounded. A test now compares them between processors |
| Doppler shifts, parallactic angles | A sample's share or value changes by rounding, and no more. Each unit's pieces are counted by the one gridder that cut them |
| outliers and gains | They are estimates from the model's values, which differ by rounding on any two clusters |

## Twin mosaics

The same review found two runs of one mosaic whose weights differed by 1.3e-6. One tile, made from 12 images as on three generations of processor, showed three causes. These are the worst differences, as shares of the peak.

| cause | before | after |
|---|---|---|
| The residual was smoothed in single precision, whose rounding follows the brightest source. That reached the noise, and so the weights | 7e-7 to 2e-5, rising with the dynamic range | 0 |
| On a run's own grid, the last digit of a place decided whether a blank neighbour counted. So the rim moved by a pixel | 0.1 in the sky, 3e-3 in the weights | 8e-10 |
| At half of a run's scale, it decided which pixel of the noise was the nearest | 2e-3 in the weights | 0 |

Smoothing is now in double precision, and a place within 2e-7 of a pixel's middle or edge is put there. A tile takes about 30% longer, and 45 bytes for each pixel that it reads instead of 26.
In four minutes of faults on three unlike nodes, the twins among 20 mosaics then had identical pixels and weights.

**Test.** `tests/data/test_unlike_processors.py` and `tests/mosaics/test_twins.py`.
