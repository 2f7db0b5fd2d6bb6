# Where single precision will do

Visibilities arrive in complex64 and images leave in float32. Keeping the steps between in single
precision too would halve the exchange and the facets' memory, and double the width of the hot loop.
`python -m benchmarks.tradeoffs precision` (at 748e812) measures what each would cost.

## Subgrid images and contributions

A real invert of noise: 512 pixels, 16 facets, 80,000 samples, with one step rounded once. It was run
with two layouts, before and after the planner learned to choose a wider kernel.

| rounded to complex64 | 8 taps, oversampling 2, W = 15 | 10 taps, oversampling 1.5, W = 17 |
|---|---|---|
| nothing | 7.8e-08 | 6.2e-08 |
| subgrid images | 3.1e-06 | 6.4e-05 |
| contributions | 9.3e-04 | 3.7e-02 |

Rounding spreads evenly over a padded facet, but the signal at its corner has been pushed down by the
window, and at the image's corner by the kernel's three tapers as well. Undoing those brings the
rounding up with the signal.

Subgrid images looked safe, because they are rounded before the window is applied. They are not: the
tapers alone are enough. So a gridder's outbox, and any log of subgrid images, stays in complex128.

## Spectra

Rounding a facet's spectrum once, in a model with the window alone, against the ratio of facet to
padded facet:

| B/P | 0.50 | 0.60 | 0.67 | 0.75 |
|---|---|---|---|---|
| complex64 | 5.7e-07 | 1.4e-05 | 2.5e-04 | 9.0e-02 |
| complex128 | 6.8e-15 | 1.5e-13 | 2.8e-12 | 8.6e-10 |

A real accumulator rounds at every addition, and would do worse. Even twofold padding spends the whole
budget on one rounding, and 8 bytes on 4 B^2 bins save only a ninth over 16 bytes on 2.25 B^2.

## Sums on the grid

The error of running float32 sums in 16 cells, against the same sums in float64:

| samples in a cell | 100 | 1,000 | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|---|---|
| noise | 2.6e-07 | 5.3e-07 | 7.8e-07 | 8.0e-06 | 2.0e-05 |
| a source | 2.4e-07 | 8.6e-07 | 2.6e-06 | 1.1e-05 | 3.2e-05 |

That is before the tapers magnify it. A float32 tile would have to be emptied into float64 more often
than every hundred samples.

## The choice

Everything between the input and the result is double precision. The one rounding of the result takes
6e-8 of the budget, and is why no accuracy finer than 3e-7 is offered.
