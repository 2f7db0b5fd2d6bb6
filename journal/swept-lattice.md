# A lattice that is never stored

## The problem

`wedge` took 15 / 13 ns a visibility (invert / predict), because its rays merged into [lattices](rays.md). No unit of the true run used one: theirs would have taken 1.7 to 39 GB.
`python -m benchmarks.stages true` now draws eight units from the true plan by their cost, 9.9e9 visibilities in all. At 36b67e15 they took 29.3 / 25.4 ns, of which spreading steps and the towers were 19.7 / 16.9.
A profile put two thirds of that in spreading, at 80 taps a step with every tap computed afresh.

Figures are CPU nanoseconds on a crowded Xeon with AVX-512, whose speed drifted by 20% from one minute to the next. Only figures that were taken side by side should be compared.

## The design

A ray has the same 8 x 8 taps at every step. So 16 planes are merged at once, in the lanes, into the nodes of one **patch** of slopes, which stay in the cache.
Banded products take the nodes of each plane along v and along w to the tower's own cells, and then the 16 planes along u. Their taps also undo the lattice's taper, so there is no filter, and the cells mean what any others do.

| question | options | chosen, and why |
|---|---|---|
| How does it reach a tower, which takes eight layers at a time, while a patch yields all of its layers at once? | (a) Sweep again for each group of layers. (b) Keep every layer's sheets. (c) Keep a sparse **volume** of only the tiles that patches reach. | (c). With (a) each ray is merged about three times, and (b) takes up to 1.7 GB. Of the 21 towers of three true batches, one filled the 386 MB that it was given. It joins the sheets at the FFT along v. |
| Where is the volume's memory? | In the towers' scratch, or in the unit's store. | The store, up to 30% of it. Scratch is planned for the largest tower, and would have cost sparse data their wide subgrids. If a volume does not fit, the tower runs twice, or spreads those steps. |
| Who chooses? | The unit, from the box around its rays, as before; or each tower, patch by patch. | The tower. It knows each sweep's exact box. Subgrids need not know, because the wider taps' tails are under 1e-4, and a subgrid's margins hold them. So the planner's bounds on images lost the lattices' margins. |
| Which lanes do the products have? | Planes, each with its own taps, as in the prototype; or cells, with one tap for all. | Cells. One routine then serves all three axes and both directions, and rays may be as steep or as near the origin as they like, where the prototype gave up. It costs two transpositions. |
| Steps in single precision? | [Weighed before](rays.md#weighed-and-not-built), for 0.3 ns. | Yes, since they are the lanes, and a batch holds 1.4 times as many even with the volume. Each gridded ray has a power of two for a scale. |
| Plans finer than 1e-6? | No lattices, or nodes in double precision. | Double precision, from the same template. Results that nearly cancel get such plans, so their rule did not have to change. |

The stored lattice is deleted, with its filter, its second copy in residual passes, and the planner's guess at which lattices would fit. `wedge` therefore takes the path that true units take, though it is denser in w.

## What it gained

**The aim was twice the speed on true units, and it was missed.** The old code (36b67e15) and the new (3dc6bccc) ran on neighbouring cores, once each, on the same units of the old plan.
The new code also has rows in single precision.

| | before | after | gain |
|---|---|---|---|
| four true units, 4.5e9 visibilities | 29.1 / 26.1 | 21.1 / 15.5 | 1.4 / 1.7 |
| the least and most gain among those | | | 1.2 to 1.6 / 1.4 to 1.9 |
| three true units with AVX2, 2.0e9 | 31.0 / 29.0 | 22.6 / 19.1 | 1.4 / 1.5 |
| a third each of two sparse units of the new plan | 67.4 / 60.6 | 56.8 / 43.1 | 1.2 / 1.4 |
| all of `wedge` | 17.2 / 15.0 | 13.6 / 10.5 | 1.3 / 1.4 |
| of that, lattices and towers, which is this change alone | 7.7 / 6.1 | 5.1 / 4.3 | 1.5 / 1.4 |
| a quarter of `standin` | 41.5 / 38.6 | 41.1 / 37.1 | none |
| `wide` at 2,048 pixels | 96.4 / 91.2 | 91.2 / 82.6 | 1.1 / 1.1 |

Before the rows changed, and before patches were charged for the layers that they add, `cored` and a snapshot were within 3% of their old times, and 32 channels took 4 to 6% longer. FFTs are most of those shapes' time.

**Residual passes with a spectrum gained nothing that could be seen.** Eight true units with three terms took 43 to 862 ns with the lattice, and 47 to 1,004 before, in single runs at different times. Four were slower.

The planner now prices a merged step at 7 ns and a lattice's point at 6, which were set by hand and not fitted. On eight units of the new true plan it foresaw the batches to within one, and images took at most 0.75 of their bound.
Its whole estimates were 8 to 48 ns where the towers alone took 6 to 53. It takes a unit as merged or not, and said not of four that merged 52 to 87% of their steps.

## Its errors

A source in the corner, 5e6 samples, with the true run's kernels and with rows still in double precision:

| | rms | exceeded by 1e-3 of the samples | by 1e-5 | worst |
|---|---|---|---|---|
| steps spread one by one | 1.2e-7 | 2.3e-7 | 2.5e-7 | 2.7e-7 |
| through lattices | 7.3e-8 | 2.0e-7 | 2.7e-7 | 3.1e-7 |

The lattice's figures grow as the root of the logarithm of the count, as [the budget](accuracy-budget.md#the-budget-for-single-precision) expects. That line reaches 4.4e-7 at 5e13 samples, which is an extrapolation.
With rows in single precision too, the rms is 8.4e-8, the worst of three kernels 3.9e-7, and the line reaches 5.2e-7.
The fuzzer found no miss in 3,000 new cases, from seed 560385622. Its three worst all nearly cancel, and err as much with the old code.
More than 96 rays on one node are summed in double precision.

## Why it is not at its roofline

**A batch is thin in w.** A true unit's batch is 8 to 25 slabs deep. A spread step reaches 7 layers more, but a lattice reaches 20 more, since its taps must undo a taper. So half of a volume is margin.
A tower costs about 4 ns for each step and 25 ns for each cell of its volume, and true units have from 0.2 to 1 cell a step. With the same batches, the towers of a sparse unit gained only a tenth over spreading, and those of a dense one were 1.8 times as fast.

| stage, with AVX-512 | vector multiply-adds | limit | measured |
|---|---|---|---|
| merging, for each step | 9 | 1.9 | 4.3 / 3.7 |
| the three products, for each cell of the volume | about 20 | 4 | about 14 |
| FFTs and the sum over layers, for each cell | not counted | | about 12 |

Sparse units have a further cost, which is now the largest: each of their ten batches reaches a dozen towers, and transforms them whole.

The profile is flat: no function is more than a seventh of a tower. In merging, half of the time is arithmetic, and most of the rest waits for each ray's 128 bytes.

## Tried, and not kept

| | result |
|---|---|
| Whole planes between the products, and along u afterwards | 70% of the last product waited for the volume. Taking one panel of all 16 planes at a time, and fetching the next panel's cells meanwhile, gained about 8% of a tower in an invert. A predict showed no gain within the noise. |
| A unit's chunks in order of radius, or of direction, so that batches are deeper | 7.9 against 6.9 ns on one unit, and 22.9 and 18.1 against 20.8 on another. |
| Patches of 2,200 or 6,000 nodes, in place of 3,600 | Within the noise. |
| Pricing a spread step at 32 or 50 ns more than a merged one, in place of 20 | The same, and 10% worse on the sparser unit. |

## Weighed, and not built

- **Folding the outer layers back** by extrapolation would remove most of the margin. But the error of predicting a layer falls by only 0.74 for each layer used, and 2e-4 is needed. That was the wrong question, and it was [later built](thin-lattices.md).
- **An oversampling of 3** allows 16 and 14 taps in place of 20 and 16, and rounds a third less. By a count of its multiply-adds it is as fast, so it is where to find accuracy if that is ever needed.
- **One store for all of a model's terms**, summed as they are taken from the nodes, would triple a spectral batch.

## Wrong guesses

- That the prototype's 0.7 nodes a step were mostly the margins of its bands along v. They are the margins along w, which no choice of patch removes.
- That the taps' tails would die within two layers of the ordinary kernel's. They are 1e-5 at seven layers from the ray, and 4e-7 at nine.

## The sweep, in short

**lattice** of rays at evenly spaced slopes, for a sixth of the cost of spreading it. A lattice is never stored. It is made for 16 planes and a **patch** of slopes at a time,
in the cache, and three banded products take its nodes to the tower's cells. Each tower finds for itself which patches are worth that.
