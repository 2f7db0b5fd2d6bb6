# The mark of corrected data belonged to a column, and survived its rewriting

Scripts: none. State: partly fixed.

Found by: reading the code.

**How it showed.** By reading. A residual without gains for a second field dropped the keyword, so the first field's corrected data were read with the original weights and flags. The keyword also stayed when another program rewrote the column, whose calibration was then refused. An independent review then showed that when another program put corrected data in less than half of the ingested column, those rows were read with their original weights. When it was more than half, the other rows were read with scaled ones.

**Cause.** `SKYFACET_CORRECTED_FROM` was one name for a whole column, with nothing to tie it to the values. The weights were then chosen for a whole field, from a sample of its rows.

**Fix.** The record is kept for each field, and counts only while the column matches its checksum. An export also stores a checksum of each row that it read, in `SKYFACET_ROW_CHECKSUM`. A row that still matches is read with its original weights, and any other with the weights as they stand, which the next export keeps as that row's originals.

**Test.** `tests/formats/test_ms_originals.py::test_a_residual_for_one_field_leaves_another_fields_correction_known`, `test_a_column_that_another_program_has_rewritten_is_no_longer_ours`, `test_a_few_rows_that_were_given_the_corrected_data_are_read_with_their_weights`, `test_each_row_of_a_partly_rewritten_column_keeps_the_weights_that_suit_it`

**Cost.** Four bytes for each row. If the ingested column's files have new times, as after a write or a plain copy, opening it reads it once more.

**Review.** The review also checked the kills in `tests/audit/commands.py`. They are now timed from a draft's first file, whose name is new each time, so they are as strict as before.

**Why it stays open.** A set that an earlier version exported to has no checksums of its rows, and is judged as a whole until its next export.
The second case of `test_a_few_rows_that_were_given_the_corrected_data_are_read_with_their_weights` shows it, and is expected to fail.
