# Cleaning from a model of sub-bands restored one model with the residual of another

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** A model of six planes left nothing above the threshold. A source of 1.4 Jy was restored as 1.15 Jy in its sub-band.

**Cause.** The first round of minor cycles turns steps or logarithmic terms into an ordinary polynomial. If it found no components, the model was taken to be unchanged, and its residual was not made again.

**Fix.** That round says that it has converted the model. It is then always followed by a residual, and is taken neither to have converged nor to have diverged.

**Test.** `tests/test_spectra.py::test_a_model_of_steps_that_leaves_nothing_to_clean_is_restored_with_its_own_residual`

**Cost.** Such a run may make one more pass over the data.
