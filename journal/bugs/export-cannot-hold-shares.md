# An exported column no longer gives the run's image to 1e-6, if the run rejected outliers

Scripts: none. State: fixed.

Found by: an independent review of [gradual outliers](../gradual-outliers.md).

**How it showed.** WSClean's image of a default self-calibration's exported residual differs from the run's own by 1.2e-4 of the restored peak. The test's limit is 1e-6. On a blank sky, the worst pixel differs by 0.085 sigma.

**Cause.** A run multiplies a residual near the threshold by its share. An export kept that sample whole, or blanked it.

**Fix.** An export blanks only the samples whose share is 0. For the others, the part of the residual that the run took away is added to the prediction that `--residual` subtracts. Corrected data never see that prediction's values, and no weight changes.
A step records `by_cut`, which is true if an earlier version made it. Exports of such runs still cut at a half, and scale nothing.

| option | |
|---|---|
| blank corrected data at a half, and residuals at 0 | not built: `--write-flags` would then hide samples that a later residual needs |
| multiply all four correlations by the share | not built: the shares would need a sorting of their own, and the run judged only Stokes I |
| put the shares in the weights of `--copy-to` | not built: it needs that sorting too, and does nothing for a column |
| **add what was taken away to the prediction** | the code that writes sets is unchanged |

**What is left.** Corrected data keep a sample whole up to 1.2 times the threshold, where 111f88ec cut at 1. So a residual that another program makes from them is not quite the run's, and holds any interference in that range. That difference was not measured.

**Tests.** In `tests/test_other_programs.py`, `test_wscleans_image_of_our_residual_data_is_our_residual` and `test_interference_is_flagged_although_the_run_found_nothing_to_clean` pass at 1e-6 again.
`tests/client/test_marked_outliers.py` checks known shares, with a moved centre and with the earlier rule.
