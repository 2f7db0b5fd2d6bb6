# An exported residual was not the run's

Scripts: `files/residual-keeps-the-cleaned-sources`, `files/residual-of-a-model-of-another-centre-is-refused`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After `invert --subtract M --niter 300`, the exported column still held every cleaned source: its image peaked at 0.39 Jy/beam, and the run's residual at 0.0033.
The residuals of a run whose model had another centre were refused. A run with `--fit-order` exported data that still had the continuum, a polynomial spectrum was extrapolated over channels that the run never saw, and a self-calibration's faint lines lost their mean.

**Cause.** The client chose one model from the names of the run's settings, and predicted it about the run's centre.

**Fix.** [The run's description](../run-description.md) states its whole model, and the export predicts each part. A predict can take a model `as_subtracted`, so that the service reads it by the same code as for `--subtract`.
After a clean, channels that the run did not select are NaN, as they always were after a solve. A given model is still subtracted wherever it holds. A cleaned cube and `--fit-order` are refused, since no one model gives their residuals and nothing promises them.

**Test.** `tests/client/test_exports.py`, from `test_a_residual_lacks_both_what_was_subtracted_and_what_was_cleaned` on, and `test_a_residual_lacks_only_the_continuum_of_a_run_that_has_one`.

**Cost.** A second predict for a run that has two models. For a self-calibration that found faint lines, the column's image differs from the run's residual by the lines' mean, as it does for bright ones.
