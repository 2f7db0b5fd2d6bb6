# How much to pad a facet, and how wide a window

A facet of B pixels is padded to P, and multiplied by a Kaiser-Bessel window whose main lobe is W bins
wide. Padding costs (P/B)^2 in every spectrum, fold and contribution. Less padding needs a wider
window, which takes W bins from every contribution and falls further by the facet's corner.

`python -m benchmarks.tradeoffs padding precision` (at 748e812) measures one axis of one exchange in a model that
stands alone, since the product offers only B/P = 2/3. Each figure is the worst pixel, for the worst
sample that a band of 96 bins may hold:

| B/P | (P/B)^2 | W = 10 | W = 12 | W = 14 | W = 16 | W = 18 | W = 20 |
|---|---|---|---|---|---|---|---|
| 0.50 | 4.00 | 2.4e-06 | 1.8e-07 | 1.1e-08 | 8.7e-10 | 5.6e-11 | 3.7e-12 |
| 0.60 | 2.78 | 7.9e-06 | 6.7e-07 | 5.5e-08 | 4.7e-09 | 3.7e-10 | 3.0e-11 |
| 0.67 | 2.25 | 1.8e-05 | 1.7e-06 | 1.7e-07 | 1.6e-08 | 1.5e-09 | 1.4e-10 |
| 0.75 | 1.78 | 6.9e-05 | 8.6e-06 | 1.0e-06 | 1.2e-07 | 1.5e-08 | 1.8e-09 |
| 0.80 | 1.56 | 2.0e-04 | 3.3e-05 | 4.8e-06 | 6.7e-07 | 8.6e-08 | 1.9e-08 |

Two bins buy a factor of ten at 2/3. So bins are cheap, and on this table alone the ratio should be
higher. What stops it is the corner, where dividing by the window magnifies rounding. With the
narrowest window that errs less than 1e-7:

| B/P | W | gain at the corner | error from rounding in complex128 |
|---|---|---|---|
| 0.50 | 13 | 2.1e+02 | 6.8e-15 |
| 0.60 | 14 | 5.3e+03 | 1.5e-13 |
| 0.67 | 15 | 1.2e+05 | 2.8e-12 |
| 0.75 | 17 | 4.7e+07 | 8.6e-10 |
| 0.80 | 18 | 4.0e+09 | 7.6e-08 |

## The choice: 2/3

- 0.80 has no room left even in double precision.
- 0.75 would save 21% of the exchange and the spectra, for 300 times the rounding. The product also
  divides by the kernel's tapers, and needs a wider window than the model: in the two layouts of
  [precision.md](precision.md) its gain is 4 and 150 times the model's. That leaves little slack, so
  it was not built.
- 2/3 is 4 quanta in 6, the smallest whole numbers with an equal margin on each side. A subgrid's size
  then moves in steps of 6 bins; at 3/4 the step would be 8.
- 1/2 costs 78% more, and still does not allow single precision.

## A wrong guess

The first rule for W left out the kernel, as this model does. With W = 11 the product erred by 2.9e-4,
where the table has 1.8e-5 even for W = 10. [accuracy-budget.md](accuracy-budget.md) tells how that was
found.
