# A column in TiledCellStMan is called damaged

Script: `msfuzz`. State: open.

Found by: an independent review of commit 81e25314.

**How it showed.** An export over a `CORRECTED_DATA` that was stored by TiledCellStMan was refused, as if the set were truncated or damaged. Nothing was changed or lost. An ingest of such a column is refused likewise.

**Cause.** Casacore reads one cell of such a column, or all of it, but fails on a range or a selection of rows. Skyfacet takes any such error for damage.

**Fix.** None has been tried. Reading a row at a time would serve. Until then, copy the set to TiledShapeStMan.

**Test.** `tests/formats/test_ms_model.py::test_a_column_of_tiled_cells_can_be_read`, as an expected failure.
