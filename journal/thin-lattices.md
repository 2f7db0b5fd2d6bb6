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
