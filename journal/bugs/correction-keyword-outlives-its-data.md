# The mark of corrected data belonged to a column, and survived its rewriting

Scripts: none. State: fixed.

Found by: reading the code.

**How it showed.** By reading. A residual without gains for a second field dropped the keyword, so the first field's corrected data were read with the original weights and flags. The keyword also stayed when another program rewrote the column, whose calibration was then refused. An independent review then showed that when another program put corrected data in less than half of the ingested column, those rows were read with their original weights. When it was more than half, the other rows were read with scaled ones.

**Cause.** `SKYFACET_CORRECTED_FROM` was one name for a whole column, with nothing to tie it to the values. The weights were then chosen for a whole field, from a sample of its rows.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand.

**Test.** `tests/formats/test_ms_corrected.py::test_an_export_changes_nothing_but_its_column`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

The record is kept for each field, and counts only while the column matches its checksum. An export also stores a checksum of each row that it read, in `SKYFACET_ROW_CHECKSUM`. A row that still matches is read with its original weights, and any other with the weights as they stand, which the next export keeps as that row's originals.

Earlier versions left no such checksums, so there each row is compared with the corrected data. One whose weights were scaled as its data were is read with its originals,
and one that holds the corrected data with the weights as they stand. If a row is of neither kind, while the weights look like the export's and the data may have been written since, the set is refused with a sentence that says what to do.
The same now serves a field that an earlier version corrected, beside one that this version has. It had been judged by checksums that were never made, so a plain copy read it with scaled weights.

**Cost.** Four bytes for each row. If the ingested column's files have new times, as after a write or a plain copy, opening it reads it once more. An earlier version's set is then refused if its corrected data no longer show the gains, because they were replaced, or had a model taken from their only correlation.

**Review.** The review also checked the kills in `tests/audit/commands.py`. They are now timed from a draft's first file, whose name is new each time, so they are as strict as before.
