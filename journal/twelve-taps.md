# Twelve taps in place of a finer grid

## The problem

A source outside the image may hide in the noise, and its alias must still be negligible. So a large invert gave its ten taps an oversampling of 2, or of 1.75 beyond 1e9 visibilities, where a predict has 1.5.
That is why `standin`'s invert took 75 core-seconds on 32 threads of an EPYC, and its predict 56. Most of a tower's time goes with its cells, and not with its taps.

## The options

| taps and oversampling | worst error along one axis | taper at the edge | taps from a lattice to the cells |
|---|---|---|---|
| 10 at 1.75 | 4.1e-9 | 6 | 18 |
| 10 at 2 | 1.0e-9 | 4 | 16 |
| 12 at 1.4 | 5.9e-9 | 51 | 22 |
| **12 at 1.5** | 1.7e-9 | 27 | 16 |
| **12 at 1.56** | 8.7e-10 | 19 | 14 |

The planner now fixes the error that ten taps would have had, and chooses among the kernels that meet it. Ten taps stay on offer for data that are gridded channel by channel.
The worst alias of a source, by points, rays or lattices, was 7.3e-10 with ten taps at 2, and 4.4e-10 with twelve at 1.56.

## What it gains by itself

These ran side by side with AVX2 on a crowded Emerald Rapids, once each.

| | 31a3362e3 | with [shifted bands](shifted-bands.md) | and twelve taps |
|---|---|---|---|
| towers of three units of the true read, ns | 74.3 | 71.4 | 63.5 |
| a third of `standin`'s units, scaled to core-seconds of the whole | 47.0 | 46.3 | 39.6 |

Coarse passes have kernels of their own, and gain nothing. Contributions have as many bins as before, but need three more bits each if they are packed.

## What failed

**A wider window.** Ten taps get one more bin than eight, so twelve first got two. That passed every test. The fuzzer then missed once in 600 cases, and a wider window made it worse: it was rounding, which the steeper taper and the window both magnify.
These are the worst errors of a source in the corner, as shares of an accuracy of 3e-7. At 1e-6 none was over 0.43.

| facets | 4 | 9 | 16 | 64 |
|---|---|---|---|---|
| 10 taps | 0.34 | 0.35 | 0.32 | 0.32 |
| 12 taps, and one more bin | **1.81** | **1.00** | 0.57 | 0.35 |
| 12 taps, with the window of 10 | **1.01** | 0.57 | 0.40 | 0.32 |

So twelve taps have the window of ten, and are offered only with 16 facets or more. A machine of nine cores or fewer usually has fewer facets than that.
