# A predict of opposite sources missed 1e-6 in silence

Script: `transform/predict-of-opposite-sources-misses-silently`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Neighbouring pixels of +1 and -1 Jy in a corner, on short baselines, were predicted to 1.6e-5 with no warning. Four of 70 partly cancelling models missed.

**Cause.** There were three.

- The forecast of the error saw only sums over 32 by 32 blocks, at 64 samples. The pair cancels within its block, while its errors do not.
- Nothing checked the forecast.
- The finest kernel erred by up to 2e-10 of a source in a corner, and not by 1e-11 as was thought. So it missed on results of up to 2e-4 of their input.

**Fix.** [The design](../checked-predicts.md) has the measurements. The error in Jy is now estimated from sizes of the model that do not depend on where the probes fall.
Gridders measure what they predict, and no receipt is committed until that proves the accuracy. A try that never does is repeated. The finest kernel errs by 5e-12.
A run that subtracts a model draws its probes by weight, and allows for the loss of its long baselines as well as its short ones.

**Test.** In `tests/test_cancelling.py`, the four tests that begin with `test_opposite_neighbours_in_a_corner_or_across_a_seam`. In `tests/coordinator/test_cancelling.py`,
`test_no_chunk_is_read_from_a_predict_that_proves_too_coarse`, `test_a_residual_is_right_though_only_the_rows_in_its_models_nulls_have_weight` and 24 cases of the fuzzer. Also `tests/scheduler/test_withholding.py`.

**Cost.** About the first tenth of a predict is neither readable nor saved, so a new leader or a long pause repeats it. More models take a finer kernel, and the finest is slower and needs 1.8 times the memory for spectra.
Submitting a run with a model takes one FFT of the model, and reads the weights of up to 48 chunks. Receipts, layouts and a predict's workflow have new fields, with defaults under which older runs go on.
