# A column in TiledCellStMan is called damaged

Script: `msfuzz`. State: fixed.

Found by: an independent review of commit 81e25314.

**How it showed.** An export over a `CORRECTED_DATA` that was stored by TiledCellStMan was refused, as if the set were truncated or damaged. Nothing was changed or lost. An ingest of such a column is refused likewise.

**Cause.** Casacore reads one cell of such a column, or all of it, but fails on a range or a selection of rows. Skyfacet takes any such error for damage.

**Fix.** Every array column is read through one function, which takes a cell at a time if the range fails. Real damage fails that too. So it holds for flags and weights as well, at ingest and in each kind of export.
Asking for the column's manager first was passed over, since `getdminfo` lists a hypercube for every row of such a column.

**Test.** `tests/formats/test_ms_storage.py::test_they_are_ingested`, and the test after it.

**Cost.** None for other sets.
