# How wide the gridding kernel should be

## The problem

An 8 x 8 x 8 kernel needs a grid oversampled twice along all three axes. That is the right choice
when samples dominate. But in `standin` and `wide` most of the time goes to transforming layers
(`towers.md`), whose volume grows with the oversampling. A wider kernel needs less of it.

## Options

The worst error along one axis, with weights fitted by least squares, and the factor by which the
taper's correction magnifies the image's edge:

| taps | oversampling | error | correction |
|---|---|---|---|
| 8 | 2 | 7.0e-8 | 2.8 |
| 8 | 2.125 | 4.4e-8 | 2.5 |
| 9 | 1.75 | 2.9e-8 | 5.1 |
| 10 | 1.5 | 3.8e-8 | 15 |
| 12 | 1.3125 | 2.9e-8 | 120 |
| 16 | 1.15 | 3.4e-8 | 22,000 |

Along w the kernel stays at 8 taps, because they are a vector's lanes. Along u and v, widths 8, 10
and 12 were built. Cells of layers for a whole pass, with subgrids of 512 cells:

| | 8 taps | 10 taps | 12 taps |
|---|---|---|---|
| `standin` | 11.9e9 | 4.1e9 to 6.0e9 | |
| `wide` | | 8.4e9 | 6.8e9 |

(The range is between samples of units.) A sample costs 1.56 times as much with 10 taps, and 2.25
times with 12.

## 12 taps failed

The correction at a corner is 120 squared, and it multiplies the 1/window that facets already
apply there. The window then has no good width: a narrow one leaks, and a wide one magnifies
float64 rounding. Predicting one corner source at 256 pixels with 16 facets:

| window, bins | 15 | 18 | 20 | 22 | 24 | 27 |
|---|---|---|---|---|---|---|
| 10 taps | 2.3e-7 | 1.8e-7 | 1.8e-7 | 2.5e-7 | 5.5e-7 | 3.7e-6 |
| 12 taps | 6.3e-7 | 2.3e-7 | 3.3e-7 | 1.1e-6 | 4.2e-6 | 4.1e-5 |

I had expected a wider window only ever to help. With 12 taps the one usable width has no slack,
for a gain of about a tenth, so it was dropped before it was committed. ducc0 can use such kernels
because it has no facet window.

## Chosen

8 or 10 taps (8000b34). The planner prices both for the observation at hand. All the presets take
10; many samples in a small image take 8. The polynomials went from degree 7 to 9, since at degree 7
the 10-tap kernel errs by 2.7e-7.
