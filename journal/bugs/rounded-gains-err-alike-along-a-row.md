# Rounded gains err alike in all of a baseline's samples

Scripts: none. State: open.

Found by: [the fuzzer](../checked-predicts.md#the-fuzzer), at seeds 911073, 911617 and 911693.

**How it showed.** Two rows of 300 channels were corrected by a chain of gains. Their image had 7% of their amplitude, and was off by 1.3e-6. It was neither repeated nor warned of. Two more, of 7 and 76 rows, were off by up to 1.4e-6. All three had a chain and eight antennas.
Planes of a noiseless source outside the image were off by 2.2e-6 (seed 912027), and the chain's rounding alone gave the same error. Two like them, off by 4e-6, were not traced.

**Cause.** The estimate of an image's error takes rounding to differ from sample to sample. But a baseline's samples share their gains, whose rounding left a mean error of 8e-8.

**Fix.** None yet. We gave the estimate a term of 6e-7 of the brightest source, over the root of the number of baselines. That changed nothing, since so few rows do not show their source surely.
Counting all the amplitude where the samples cannot rule a source out mended the first case, but not the other two. To count the bound on a hidden source would repeat ordinary images of noise. So neither was kept.
One way is left to try: always to evaluate a chain in double precision, and round only the product. `ChainTable.exact_residuals` does that, but in NumPy, which would slow every job that has such gains.

**Test.** `tests/coordinator/test_cancelling.py::test_an_image_of_two_corrected_rows_is_repeated_for_their_gains_rounding` is expected to fail.
