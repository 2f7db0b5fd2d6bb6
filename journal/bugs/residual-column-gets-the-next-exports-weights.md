# A residual without gains was read with the next export's scaled weights

Scripts: `residual-column-gets-the-next-exports-weights`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** Gains were exported, then a residual without gains to `RES_DATA`, and then the gains again. The image of `RES_DATA` was then 0.34 off.

**Cause.** A column that Skyfacet had written was read with the weights as they stood, although this one needs those of its source.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand. Outliers are NaN too.

**Test.** `tests/formats/test_ms_corrected.py::test_a_residual_keeps_its_weights_and_its_outliers_through_the_next_export`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

An export without gains records its column beside the older ones, which keep the originals.

**Cost.** Such an export reads its new column once more.

**Why that was not enough.** If that export flags outliers, its column needs the original weights and its own flags. A set has one `FLAG`, and the next export takes those back, so the column is read as it stands.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
