# A list that was drawn for short baselines was subtracted from long ones

Scripts: `residual-of-a-list-beyond-max-uv`, `cleaned-list-beyond-max-uv`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** After `invert --subtract LIST --max-uv X`, `export --residual` wrote unflagged residuals that were off by 0.32 beyond X.

**Cause.** The list was drawn only for baselines up to X, and the stored model did not say so. The export, and any run that was given its id, predicted it on every row.

**Fix.** A list is drawn for all the baselines if that can be done, and the script's residuals are then right to 1e-7. If the pixels are too coarse for that, the model records X, and is refused for any run that reaches further.

**Test.** `tests/service/test_models.py::test_a_list_is_never_used_beyond_the_baselines_that_it_was_drawn_for`

**Cost.** A model has the new field `max_uv`. One that an earlier version drew cannot be told from any other image.

**Review.** An independent tester found that a run which went on to clean lost the limit. Its model now keeps it: `tests/operations/test_residual.py::test_a_model_that_is_cleaned_further_is_for_no_longer_baselines_than_it_was`.
