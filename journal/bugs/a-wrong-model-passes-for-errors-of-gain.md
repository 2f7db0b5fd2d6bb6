# A right image was said to have fluxes 95% too low

Script: `review3-false-warning-of-uncorrected-errors`. State: fixed. It was in no release.

Found by: an independent tester.

**How it showed.** Data with no errors of gain were self-calibrated against a list in which one source was 30 times too bright. The gains were rightly rejected, and the image was right. But it was called doubtful, with errors of 100 degrees. Another run said that errors of amplitude left its fluxes "0% too low".

**Cause.** [The warning `errors_uncorrected`](true-gains-given-up.md) took any rejected solve for the data's errors. These gains had measured the model's.

**Fix.** If the user gave the model, and the judge finds that the gains did harm, the run warns only with `no_gains`, as 6f4d27a4 does. Gains that merely showed no benefit still warn. A loss of flux is named only if it is above the errors of amplitude.

Dropping the warning after any harm was not chosen. Without a given model, harmful gains often begin from real errors, which the image does keep.

**Test.** In `tests/science/test_large_arrays.py`: `test_gains_that_follow_a_wrong_model_are_no_errors_of_the_data` and `test_errors_of_amplitude_are_not_said_to_lower_the_fluxes_by_nothing`.

**Cost.** A run with both a wrong model and real errors lacked this warning, [until it measured them again](a-wrong-model-hides-true-errors.md).
