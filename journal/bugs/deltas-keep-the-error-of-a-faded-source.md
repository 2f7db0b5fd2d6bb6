# Deltas kept the error of a source that had faded

Script: `deltas-keep-the-error-of-a-faded-source`. State: fixed.

Found by: an independent tester.

**How it showed.** A clean went on from a model with a flare of 2 Jy, on data whose brightest source had 0.7 mJy. Its residual erred by 3.7e-6 and, with two channels, by 2.9e-5, and nothing warned.

**Cause.** A delta adds to the last residual, and so keeps that image's errors. Their budget assumed that the model's dirty image grows. Here it shrank a thousandfold.
The same mistake was in the check of the first residual: a far source's alias passed beside the flare, and was never held against the final image.

**Fix.** [Both are bounded in Jy and held against the final image](../errors-of-a-clean.md), and the run reads once more if they are too large. The errors are now 1.2e-7 and 8.7e-8.

**Test.** `tests/test_hard_cleans.py::test_deltas_keep_no_error_from_a_source_that_has_faded` and `test_a_far_source_is_judged_against_the_final_image_and_not_against_a_faded_one`.

**Cost.** Such a run has one more read, and restores twice.
