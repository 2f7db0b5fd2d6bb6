# The mark of corrected data belonged to a column, and survived its rewriting

Scripts: none. State: fixed.

Found by: reading the code.

**How it showed.** By reading. A residual without gains for a second field dropped the keyword, so the first field's corrected data were read with the original weights and flags. The keyword also stayed when another program rewrote the column, whose calibration was then refused. An independent review then showed that when another program put corrected data in less than half of the ingested column, those rows were read with their original weights. When it was more than half, the other rows were read with scaled ones.

**Cause.** `SKYFACET_CORRECTED_FROM` was one name for a whole column, with nothing to tie it to the values. The weights were then chosen for a whole field, from a sample of its rows.

**Fix.** The record is kept for each field, and counts only while the column matches its checksum. An export also stores a checksum of each row that it read, in `SKYFACET_ROW_CHECKSUM`. A row that still matches is read with its original weights, and any other with the weights as they stand, which the next export keeps as that row's originals.

Earlier versions left no such checksums, so there each row is compared with the corrected data. One whose weights were scaled as its data were is read with its originals,
and one that holds the corrected data with the weights as they stand. If a row is of neither kind, while the weights look like the export's and the data may have been written since, the set is refused with a sentence that says what to do.
The same now serves a field that an earlier version corrected, beside one that this version has. It had been judged by checksums that were never made, so a plain copy read it with scaled weights.

**Test.** `tests/formats/test_ms_originals.py::test_a_residual_for_one_field_leaves_another_fields_correction_known`, `test_a_column_that_another_program_has_rewritten_is_no_longer_ours`, `test_a_few_rows_that_were_given_the_corrected_data_are_read_with_their_weights`, `test_each_row_of_a_partly_rewritten_column_keeps_the_weights_that_suit_it`, `test_rows_that_an_earlier_version_left_in_doubt_are_refused_until_the_user_says`, `test_a_field_that_an_earlier_version_corrected_keeps_its_weights_in_a_copy`

**Cost.** Four bytes for each row. If the ingested column's files have new times, as after a write or a plain copy, opening it reads it once more. An earlier version's set is then refused if its corrected data no longer show the gains, because they were replaced, or had a model taken from their only correlation.

**Review.** The review also checked the kills in `tests/audit/commands.py`. They are now timed from a draft's first file, whose name is new each time, so they are as strict as before.
