# A residual without gains was read with the next export's scaled weights

Scripts: `residual-column-gets-the-next-exports-weights`. State: partly fixed.

Found by: an independent tester of the fixes.

**How it showed.** Gains were exported, then a residual without gains to `RES_DATA`, and then the gains again. The image of `RES_DATA` was then 0.34 off.

**Cause.** A column that Skyfacet had written was read with the weights as they stood, although this one needs those of its source.

**Fix.** An export without gains records its column beside the older ones, which keep the originals.

**Test.** `tests/formats/test_ms_originals.py::test_a_column_that_was_exported_without_gains_keeps_the_originals`. The test after it is expected to fail.

**Cost.** Such an export reads its new column once more.

**Why it stays open.** If that export flags outliers, its column needs the original weights and its own flags. A set has one `FLAG`, and the next export takes those back, so the column is read as it stands.
