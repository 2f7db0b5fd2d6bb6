# Lattices without margins, and batches that are thin in w

## The problem

Towers were two thirds of the true self-calibration's arithmetic. A census of eight true units showed towers of about 700 by 700 cells, with FFTs of 1,000 to 1,120 points, but only 15 to 30 slabs deep.
A lattice's taps added 20 layers to each with the exact kernel, and 25 to 28 with the coarse ones, where a spread step adds 7. So half of all layers were margin.

| share of the towers, at 2838dfd47 | exact pass | thinned pass |
|---|---|---|
| FFTs and the sum over layers | 26% | 55% |
| the lattices' products, and copying their cells | 31% | 4% |
| merging rays into nodes | 16% | 1% |
| spreading the other steps | 10% | 24% |

**The loops were near their limit.** A line of 1,000 points takes about 32 operations a point, or 0.9 to 1.4 ns at the rate at which this core then multiplied matrices. It took 1.4 ns. Merging was at 57% of that rate.
The benchmark's roofline is so much lower because it counts no batches, no margins and none of the products. So we had to transform fewer cells.

## Folding the outer layers

[The lattice's design](swept-lattice.md#weighed-and-not-built) had rejected this, since an outer layer cannot be predicted from the inner ones. But it need not be. Only the sum of a whole ray's taps matters, and the inner layers can give that, since the ordinary kernel does.
A least-squares fit is linear, so fitting each outer layer by itself fits that sum too, however badly it fits the layer. It is a projection, so it does not magnify the nodes' rounding within the field. It is damped at the kernel's own error, which keeps the padding small.

The fits depend only on the number of inner layers, up to 32. They are a table, and are added to each plane's taps. Towers no longer grow for their lattices, and the code that deepened them is gone.

A source in the corner errs by 2.9e-7 to 3.8e-7 through lattices, at four depths and with three kernels. It was 2.6e-7 to 3.3e-7, and spread steps have 2.4e-7 to 3.6e-7.
A ray's error now depends on its batch's other rays. So the same unit in other batches gives the same image only to the kernel's error, as it already did where a patch was no longer worth merging.

## Slices

Each chunk of the true run is one dump, and so all but a plane through the origin. A unit is a stack of them, 15 to 35 slabs thick. With wide margins it mattered little how that was cut into batches. Now slices of even slope are best.
The planner orders a unit's chunks so if they overlap less in slope than in radius or direction.

## The model's room

A unit kept room for a bound on three terms' images. That is 50 to 1,000 MB, beside 400 to 1,250 for samples. The true images are smaller, a single batch keeps none, and a PSF has no model. Samples now take what is left.

## What each gains

These are the towers alone, in nanoseconds for each visibility and term, on the same four units of the true plan. Each pair ran side by side on a crowded Emerald Rapids, once, so allow 5%. The load differed between pairs.

| change | exact kernel | a delta's, at 1e-5 |
|---|---|---|
| folding, with the batches that the smaller volume allows | 15.1 to 13.0 | 8.9 to 7.4 |
| slices, after folding | 13.0 to 12.3 | 7.4 to 6.9 |
| any number of steps in a tile for far rays, and not a multiple of four | 1 to 4% | 2% |
| looking up 32 rays' pages together | merging by 14% in degridding, and 22% in gridding | |
| writing a degridded volume past the cache | that copy by 56%, which is 4% of a tower | |
| a radix of 14 | FFTs of 1,120 points by 11%, and those of 784 and 896 by nothing. With AVX2, 896 lost 16% | |
| **all of those, in degridding and in gridding** | **16.2 to 11.6, and 17.5 to 13.4** | **10.4 to 7.4, and 11.0 to 7.9** |
| all, in degridding with AVX2 | 21.6 to 14.7 | |

**Those four units flatter it.** On all eight, degridding fell from 13.2 ns to 10.6, and on eight that were drawn from the new plan, from 13.3 to 10.9. That is 1.23 times, and leaves out the model's room, which was not timed by itself.
The whole operations ran side by side too, each on eight units of its own plan.

| ns | 2838dfd47: towers | all | now: towers | all |
|---|---|---|---|---|
| the exact read | 50.1 | 82.5 | 39.8 | 71.8 |
| a delta | 31.3 | 44.7 | 26.0 | 40.1 |

Merging had spent half of its time on one instruction, the first that touched each ray. We take that for the walk of a virtual machine's two page tables, since the ray's second line did not wait, though a small test of random reads did not show it.

**Sparse data gain little.** Four thinned units fell from 32.8 to 30.5 ns. All the towers of `standin` on 32 gridders took 80.5 s for 82.4, where the planner said 82.4 and 85.0.
So its costs were not fitted again. It only no longer charges a lattice for layers, and counts 14 nodes of margin in w for 24, which was reasoned and not measured.

**At the true size** we predicted a source in the corner of 65,536 pixels, and compared 2e7 visibilities of real units with the formula.

| worst error, and rms | before | now |
|---|---|---|
| exact, with AVX-512 | 3.6e-7, 9.2e-8 | 3.8e-7, 9.4e-8 |
| exact, another unit with AVX2 | 3.5e-7, 9.2e-8 | 3.4e-7, 8.5e-8 |
| a tolerance of 1e-5 | 6.5e-6, 2.3e-6 | 6.2e-6, 1.9e-6 |

A facet's grid correction is 1.4 to 2 times as fast, by a series for narrow fields and by taking its factors along. A model's visibilities are checked for overflow only if its images are bright enough, which saves 0.5 ns.

## Tried, and not kept

| | result |
|---|---|
| towers of 480 or 1,280 cells for 768 | within 10% either way, by the unit |
| `standin` with 2, 3 or 5 w-planes, and narrower towers | 5 to 22% slower, as the planner foresaw |
| pricing a spread step at 32 ns, patches of 6,000 nodes, or a delta with nine taps along w or a finer lattice | the same, or up to 5% slower |
| 18% of the store for the volume, and not 30% | 6% slower |
| copying facets' lines by whole vectors, on rows that are skewed against the cache (57dd60fc0) | no gain. The copies take 2.6 times as long as the FFTs, but wait for memory |
| the sweep's exponential in two short loops, with the next row's bandpass fetched ahead | 0 to 2% of the sweep |

## Weighed, and not built

- **Single precision.** Rounding in an FFT is white along all three axes, so the corner magnifies it by all three tapers, and the facets' window magnifies it again. A gentler taper needs 1.7 times the cells, which is all that the lanes would gain. It would serve only tolerances above about 5e-4, which two of the true run's passes have. So contributions stay in double precision.
- **A coarser grid for degridding.** Only the image of the data needs an oversampling of 1.75. At 1.5, with nine taps along w, towers were 10 to 21% quicker before folding. Re-expanded about a unit's own frequency, the higher terms could be coarser still. But the rays' steps would then not divide the tiles.
- **Halving the layers between the two FFTs.** In one row of the image, n - 1 has half its range. The filter costs as much as it saves.

## What is left

A unit is still transformed at about eight times the volume of its own data. Its rays are as long as it is, its FFTs have margins of 330 cells, and a slice has 7 layers of margin and 5 of tilt.
Only larger batches cure that. With room for a whole unit, four units' towers were a quarter to a half quicker. A gridder of 4 GB has at most 1.4 for samples, so the next step is one unit for each node, with its towers shared among threads.
