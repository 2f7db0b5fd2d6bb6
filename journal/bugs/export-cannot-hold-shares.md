# An exported column no longer gives the run's image to 1e-6, if the run rejected outliers

Scripts: none. State: open.

Found by: an independent review of [gradual outliers](../gradual-outliers.md).

**How it showed.** WSClean's image of a default self-calibration's exported residual differs from the run's own by 1.2e-4 of the restored peak. The test's limit is 1e-6. On a blank sky, the worst pixel differs by 0.085 sigma.

**Cause.** A run multiplies a residual near the threshold by its share. An export keeps that sample whole, or blanks it.

**What a fix needs.** An export of residuals could multiply by the shares, and blank only those of 0. Exports of earlier runs must still cut at a half, so a step would have to record its rule. Corrected data cannot be scaled so without falsifying them, and would need their weights changed. Neither was tried.

**Test.** `tests/test_other_programs.py::test_wscleans_image_of_our_residual_data_is_our_residual` keeps its limit, and is now expected to fail with default settings. It passes with `--outliers 0`.
