# Gridding along rays

[docs/transform.md](../docs/transform.md#gridding-along-rays) explains the method. This entry says how we came to it.

## The problem

At 748e812 every sample was spread over 512 or 800 cells. Condensing left 0.42 samples for each visibility of `standin`,
and spreading those took a third of a pass. At the true run's density it was two thirds. We were 2 to 7 times as fast
as ducc0, and wanted 10.

A row's channels lie on a line. Throwaway prototypes had shown that a row can be gridded in one dimension, and then
either added to a lattice of neighbouring rays or spread in two dimensions. They were two separate gridders, whose stages
had been timed apart, and neither had filled a real tower.

## The design

Unless it says otherwise, a figure below is CPU nanoseconds for each visibility, invert / predict, from
`python -m benchmarks.stages`. The machine was an EPYC with AVX-512, whose 32 processors are hyperthreads, and it was
always overloaded. So pairs of figures were taken at the same time on the same processors, and only pairs should be compared.

### One chain in place of two gridders

| | the prototypes | chosen (df8f5ee) |
|---|---|---|
| steps, over the fewest possible | 2.2 | 1.5 |
| undoing the taper along a ray | 21 taps, for each row if sparse, and on the lattice if dense | 63 taps for each row, which also drop every second value |
| from a lattice to cells | two banded matrices for each plane | its rays are gridded like any others |
| planes of steps | any spacing | a whole number of steps in each tile, so that towers take them strip by strip |
| rows that point along w | a third kind of lattice | channel by channel |

Filtering every row costs 16 vector multiplications a step. In return all that follows has a third fewer steps, and a
lattice is nothing but a way to turn many rays into few. There is then one spreader, and one entry to the towers.
Passing a lattice through that spreader costs about 25 ns a point, where the prototype's matrices took 20. At the 12
visibilities a point of `wedge`, that is 0.4 ns for some 150 lines saved.

The worst error of the row's kernel and filter together, by the filter's length:

| steps, over the fewest possible | 47 taps | 55 taps | 63 taps |
|---|---|---|---|
| 1.4 | 7e-6 | 1e-6 | 1.5e-7 |
| **1.5** | 9e-7 | 1e-7 | **1.1e-8** |
| 1.6 | 1.4e-7 | 1.1e-8 | 1.6e-9 |

### The unit chooses, from coordinates alone

The planner sees only boxes, and cannot know how many rows share a lattice's cell. So the unit reads all its coordinates
first, and decides for each row. It also keeps to a given memory, by running its towers more than once if it must.
A wrong estimate in the planner therefore costs time, and cannot get a gridder killed.

Do lattices earn their 300 lines? With them, and with every ray gridded by itself:

| | with lattices | without |
|---|---|---|
| `wedge` | 14.9 / 13.8 | 23.0 / 16.7 |
| `cored` | 16.4 / 14.3 | 23.0 / 19.0 |
| `standin` | 42.0 / 36.3 | 44.6 / 38.1 |

These were run side by side, but on different processors, and are good to about 15%. The thresholds hardly matter. Pricing a lattice's point at 6, 10 or 18 ns
gave the same on `cored`. Allowing 3, 5 or 8 steps for each channel gave 414, 410 and 398 ns on `wide`, and 411, 457 and 516 on a
`standin` of 64 channels. It is 3, which needs the least memory.

### What each later change gave

| commit | change | before | after |
|---|---|---|---|
| d8942b7 | neighbouring sub-bands of the same rows share a ray | `standin`: 0.70 steps a visibility; geometry 2.7 | 0.61; 0.8 |
| 83955bf | crowded channels are summed in registers, and weighed in vectors | `cored`, rows to rays: 6.6 | 4.2 |
| 1fc8153 | FFTs in three passes of radix up to 12, fused with their copies | `wide`, towers: 308 / 270 | 244 / 214 |
| faba703 | imaging weights are looked up in runs along a row | `wedge`: 9.3 | 1.5 |
| faba703 | gains are applied as a row is gridded | `wedge`: 2.2 | 0.6 |
| 7f48b98 | steps are rounded up to a quarter for each cell, and not a half | `wedge`: 14.8 / 13.3; `standin`: 42.4 / 34.3 | 14.4 / 12.4; 40.7 / 34.8 |

### Each stage beside its limit

These are single runs at 7f48b98, on that crowded machine, without the store or the network. One of its processors does about
3.2e9 vector multiply-adds a second. A stage's limit is its count of those, divided by that rate. `wedge` and `standin` have
about 0.6 steps for each visibility, and `cored` has 0.3.

| stage | multiply-adds | limit | `wedge` | `standin` | `cored` |
|---|---|---|---|---|---|
| the rays' geometry, in NumPy | | | 1.3 / 1.1 | 0.7 / 0.6 | 0.7 / 0.7 |
| rows to rays | 5.5 a visibility, and 16 a step | 4.7; 3.2 on `cored` | 6.0 / 4.8 | 5.9 / 4.8 | 4.2 / 3.8 |
| merging into lattices | 18 a step | 3.4 if every ray is merged | 3.5 / 3.9 | almost none are | 0.2 / 0.3 |
| the lattices' filter | | | 0.24 / 0.22 | | |
| spreading, and the towers' FFTs | 48 a step, for spreading | 9 to 10 on `standin`, for spreading | 2.4 / 2.0 | 33 / 28 | 14.5 / 12.4 |
| contributions to facets | | | | 0.6 / 0.6 | 0.8 / 0.5 |
| all, with what is not listed | | | 14.4 / 12.4 | 40.7 / 34.8 | 21.3 / 18.0 |

The first stages are within a third of their limits. Spreading a step takes 25 ns where 15 to 17 are possible, so on `standin`
it is about 15 ns a visibility, and the towers are the rest. No limit was worked out for the towers. With AVX2 alone, `wedge` took about 25 / 19.

## Tried, and not kept

- **A shorter filter for the even half steps.** A half-band filter needs only one tap there, so I hoped that 15 would do for
  32. The error was 8e-6 at best. The kernel's taper is fixed by its own aliases, and undoing it takes a long filter in both phases.
- **Larger radices alone.** The first version of 1fc8153 gained nothing that could be seen. A third of a butterfly's instructions computed
  addresses. It paid once each stage had its twiddle factors in order, and the pointers were stepped.

## Weighed, and not built

- **Steps in single precision** would halve their memory, for about 0.3 ns. Weights of 1e38 would then need a scale for each ray.
- **Any spacing of planes**, in place of quarters, would save 6% of the steps. Blocks would then straddle strips more often, which cost
  what the last such change saved on `standin`.
- **Spreading two rays at once**, as single channels are. Stores limit a step to 28 cycles, but multiplications limit it to 24.
- **Narrower kernels for a lattice along w.** Six taps save a quarter of the merging, and need 1.8 times the points.

## Wrong guesses

- That a gridded step would take 14 ns, a merged one 4 and a lattice's point 15. They took 25, 7 and 35. I had counted the cycles
  of a whole core, and a processor of this machine is half of one.
- That the ends of a ray would not matter. A ray has 36 steps more than its channels need, in every sub-band, and `wedge`
  has sub-bands of 200 channels. Nor had I priced the 500 ns that NumPy takes to lay out a row.
- That plain loops would be vectorised. Python builds extensions with `-fwrapv`, under which one loop stayed scalar, and
  another stored its consecutive results with a scatter.
- That fresh memory was cheap. On a virtual machine it took 2.6 to 3 s a GB. The first timing of rows to rays
  was 22 ns, of which 15 were page faults. Short passes now get 256 MB for their samples.

## What it costs elsewhere

- Few channels gain only from the FFTs. Finding their towers before the samples are read adds about 70 ns a row.
- A row that points nearly along w used to be condensed, and now has every channel gridded. That takes w of four times u or more in a field
  of 60 degrees, and more in a narrower one.
- Facets keep 32 cells and the smear of 24 slabs more of their spectra, for the ends of rays.

## The whole method, at 111f88ec

**From channels to steps.** Say that a row runs more nearly along u than along v. (Otherwise the two
axes are exchanged, in towers of their own.) At any pixel its phase is then linear in u, at a rate that
the field bounds. So its channels can be replaced by values g[j] at evenly spaced **steps** u = j / K:

    sum over steps of g[j] exp(2 pi i x j / K) = sum over channels of W V exp(2 pi i x u)     for |x| <= X

    X = (1 + |dv/du|) / (2 oversampling) + |dw/du| / (w oversampling)

Positions are in cells and slabs. K is at least 1.5 times the 2 X that sampling demands, rounded up to a
quarter, so that the steps fall alike in every 16 cells. Each channel is spread over 8 half steps. A filter
of 63 taps then undoes that kernel's taper and drops every second value. Together they err by 1e-8, and
add 18 steps to each end of the ray. Weights, flags and gains are applied in the same sweep.

This is not averaging. It is as accurate at the corner of the image as at the centre, and works for
uneven channels and any flags. Neighbouring sub-bands of the same rows share one ray.

**From steps to cells.** Step j of every ray lies in the same plane of constant u. So a step is spread
only along v and w, with 80 or 90 taps. Eight planes at a time are then spread along u by one banded matrix,
only where rays touched them, and once for all those rays.

**Lattices.** At step j a ray's phase is also linear in its two slopes. So a ray can be replaced by its
8 x 8 nearest neighbours in a **lattice** of rays at evenly spaced slopes, with weights that are the same
at every step. That is a matrix product, and costs a quarter of gridding the step. When the unit's rows
have all been added, a filter of 21 taps along each slope undoes the taper of those weights, and the
lattice's own rays are gridded like any others. A lattice pays from about two steps for each of its
points, and takes the same memory however many rows stream into it.

**Which way a row goes.** A unit reads all its coordinates first, and chooses from them alone:

| the row | is gridded |
|---|---|
| has more than 3 steps for each channel, as any with fewer than 12 channels has; or points nearly along w | channel by channel, with the kernel in three dimensions |
| lies among enough others, and their lattice fits in memory | through that lattice |
| is any other | along its own ray |

The planner prices all three when it chooses the kernel and cuts the units.

**Memory.** Chunks stream past the unit, and are not kept. Their steps wait in one array whose size the
plan sets. When that is full the unit merges them into its lattices, or runs its towers and adds to its
subgrids' images, and goes on. So a wrong estimate costs time, and never memory or accuracy. A residual
pass degrids a chunk, subtracts, and grids it again in the same place, with the same geometry.

**The edge of the grid.** The rule that leaves out samples beyond the grid applies to channels only.
Steps and lattices may reach 32 cells and 24 slabs beyond the samples, and past the grid's edge, where
the facets' spectra wrap round.

The sky is real, so (-u, -v, -w, conj V) says the same as (u, v, w, V). Rows are mirrored to one side.
