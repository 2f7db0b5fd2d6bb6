# Rounded gains err alike in all of a baseline's samples

Scripts: none. State: fixed.

Found by: [the fuzzer](../checked-predicts.md#the-fuzzer), at seeds 911073, 911617, 911693, 912027, 912131 and 912183.

**How it showed.** Two rows of 300 channels were corrected by a chain of gains. Their image had 7% of their amplitude, and was off by 1.3e-6. It was neither repeated nor warned of. Two more, of 7 and 76 rows, were off by up to 1.4e-6.
Planes of a noiseless source outside the image were off by up to 4.1e-6. All six had a chain and eight antennas.

**Cause.** The estimate of an image's error takes rounding to differ from sample to sample. But a baseline's samples share their gains, which were worked out in single precision, to 2e-7. That error does not average down.

**Fix.** A chain's gains, and the sky of its directions, are now worked out and applied in double precision, to 2e-10. Only each corrected sample is rounded. That mended five of the six.

The sixth also had a shifted centre, and was still off by 1.2e-6. A shift rounded its angle, its sine and its product, which together with the gain's product was more than the estimate allows. It too now rounds only its result.
Plain gains had the same flaw as a chain, at a sixth of the size, and are applied in the same way. The six cases now err by 1.4e-7 to 4.6e-7.

Even a product is rounded alike along a row whose channels all hold one value. Planes of such rows that cancel were still off by up to 2.8e-6, which the fuzzer had not met.
The estimate now counts each run of equal values as one sample, for their rounding. Data with any noise have no such runs.

One factor is still rounded: that of a plain gain, where the usual kernel grids a row as a ray. The ray's steps are rounded by as much anyway. A fine kernel has no rays.

Two changes to the estimate were tried first, and not kept. A term of 6e-7 of the brightest source, over the root of the number of baselines, changed nothing, since so few rows do not show their source surely.
Counting all the amplitude where the samples cannot rule a source out mended only the first case.

**Test.** `test_gains_whose_rounding_would_err_alike_along_each_row` and `test_planes_of_rows_that_are_the_same_in_every_channel_and_so_are_rounded_alike` in `tests/coordinator/test_cancelling.py`, `test_a_corrected_sample_is_rounded_only_once` and the next in `tests/science/test_sweep.py`.

**Cost.** These are nanoseconds for each sample on one core, in rows of 1,100 channels, or 256 for a shift. NumPy takes 80 for a chain, which is why the native sweep was widened instead.

| | before | after |
|---|---|---|
| a chain with a bandpass, with AVX-512 and with AVX2 | 1.7 and 2.1 | 3.4 and 5.4 |
| the same with three directions, of six points in all | 3.6 and 6.2 | 9.8 and 18 |
| plain gains | 1.3 | 2.8 |
| a shift, in a usual pass and in a fine one | 4.8 and 24 | 6.6 and 6.4 |

A gridder allows 256 more bytes for each channel of each direction.
