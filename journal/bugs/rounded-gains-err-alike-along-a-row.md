# Rounded gains err alike in all of a baseline's samples

Scripts: none. State: open.

Found by: [the fuzzer](../checked-predicts.md#the-fuzzer), at seed 911073.

**How it showed.** Two rows of 300 channels were corrected by a chain of gains. Their image had 7% of their amplitude, and was off by 1.3e-6. It was neither repeated nor warned of.

**Cause.** The estimate of an image's error takes rounding to differ from sample to sample. But a baseline's samples share their gains, whose rounding left a mean error of 8e-8.

**Fix.** None yet. The estimate needs a term that falls only with the root of the number of baselines.

**Test.** `tests/coordinator/test_cancelling.py::test_an_image_of_two_corrected_rows_is_repeated_for_their_gains_rounding` is expected to fail.
