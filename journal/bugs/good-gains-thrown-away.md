# Good gains were given up because the model's total flux had fallen

Scripts: `science/good-gains-thrown-away`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Gains took an image's error from 2.03 to 1.27 times the noise, and were given up "because the model had 4.89 Jy with gains and 5.19 without". The truth was 3.5 Jy.

**Cause.** The safeguard compared the models' total fluxes, which an array with few short baselines hardly measures.

**Fix.** Restoring compares the two restored images at the sources of the one without gains (`SourceSums`). A gain at one source does not make up for a loss at another. A halved residual used to excuse any loss, and now excuses 10%, unless sources outside the image were subtracted.

**Test.** `tests/workflows/test_safeguards.py::test_gains_are_kept_only_if_they_improve_the_image`

**Cost.** The last step reads up to two more images.

**Review.** An independent review found that the false peaks of large phase errors [counted as lost sources](large-phase-errors-left-uncorrected.md). The changed test keeps its five cases and their outcomes, and is as strict.
