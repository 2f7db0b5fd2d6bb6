# One grid for a small plane

## The problem

A dirty plane of 1,024 pixels and 240,000 visibilities took 0.35 s on one core, and a snapshot of a million took 0.30. Hardly any of that depended on the samples.
The towers transform a layer for each slab of w and eight more, and every plane cut its samples into chunks and planned its own pass.

## Options

| | why not, or what it gave |
|---|---|
| Sharing only the plans | Planning and cutting were 0.09 s of 0.65 on a busy machine |
| w-gridding on one grid, as ducc0 does | It needs about 14 layers here, and so costs what the towers do |
| A Gaussian kernel, whose chirp has a closed form | It needs about 17 taps before any w. Not built |
| Separable w-projection, with a second grid for the cross term | An earlier trial, for inverts alone. It holds both grids whole, which is 28 MB for each core |
| **Separable w-projection, with the cross term in the kernel** | below |

## What is built

`transform/one_grid` gives each sample a kernel that applies its own w term, as the product of a chirp along u and one along v. The part of the w term that is no such product is kept to first order, by the kernels' derivatives.
If w goes further than 32 taps allow, or than that first order does, the samples are parted among a few w-planes. A field that would need too many is left to the towers.

- **The grid is never whole.** Samples are sorted into strips of 8 rows, and a strip is transformed as soon as no more can reach it. So the cells stay in the cache.
- **The taps are polynomials in single precision.** The grid is twice as wide as the image, so the taper magnifies their rounding by only 3.3. Cells are in double precision.
- **Short rows of many channels are gridded at Chebyshev nodes of their band,** by a matrix product.
- **All planes share** the kernels, which take 25 ms to fit, and one plan, which only describes their tiles.

A plane takes this path if it stays in memory, needs no finer kernel, and is estimated to be faster so. One that all but cancels is made again by towers.

## What it gained

These are CPU seconds for a whole plane, from its pieces to its tile, on one core of a crowded Xeon with AVX-512. Each is the best of three.

| 1,024 pixels across 2 degrees | towers | one grid | with nodes too |
|---|---|---|---|
| a channel of 242,000 rows | 0.35 | 0.17 | |
| a snapshot of 2,016 rows and 512 channels | 0.27 to 0.31 | 0.26 | 0.15 |
| that channel, with Briggs weights, cleaned | 2.0 | 1.7 | |

Images of noise err by 5e-8, and a predict of a source in a corner by up to 3e-7 at its worst sample.

## The roofline, and wrong guesses

The channel's transform takes 0.09 s: 37% in spreading, 25% in the taps, and the rest in FFTs and sorting. Its mean kernel has 17 taps each way, and with its derivative and the vectors' empty lanes takes 400 vector multiplications.
That is 0.1 µs at 2.1 GHz, or 0.025 s for the plane. The taps wait for their table, which outgrows the second-level cache.

We had expected 12 taps. But at 1e-8 a chirp of only 0.06 turns already needs 15, and tapers from 8 to 16 taps changed that by one or two. More w-planes shorten the kernels, and cost 9 ms each, so the best number is 1 to 3.
The first version bounded its error by the kernel of the shared plan, which was 300 times finer than its own. A test now compares the two.
Its one kernel was then too coarse for planes of noise with millions of samples, which were made again by towers, in 1.5 s where towers alone took 0.6. It now takes a finer taper by the planner's own rule.

A quarter of the channel's 0.17 s is the measuring of its samples' amplitudes, which bounds the error. Measuring fewer would make more images of noise take a finer kernel.

## Choosing

The estimates were checked on nine other planes, of 256 to 4,096 pixels, 1 to 8 degrees, and 1 to 2,000 channels. They chose the faster way for eight, and lost 12% on the ninth.
One grid was 2.3 times as fast at 4,096 pixels across 1 degree, but 2.8 times as slow at 2,048 across 5, where the cross term needs many w-planes. Dense rows of 40 to 64 channels are faster by the towers' rays too.
