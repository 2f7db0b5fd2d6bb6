# The mark of corrected data belonged to a column, and survived its rewriting

Scripts: none. State: partly fixed.

**How it showed.** By reading. A residual without gains for a second field dropped the keyword, so the first field's corrected data were read with the original weights and flags. The keyword also stayed when another program rewrote the column, whose calibration was then refused.

**Cause.** `SKYFACET_CORRECTED_FROM` was one name for a whole column, with nothing to tie it to the values.

**Fix.** The record is kept for each field, and counts only while the column matches its checksum. The choice of weights no longer depends on a column's lacking a keyword.

**Test.** `tests/formats/test_ms_originals.py::test_a_residual_for_one_field_leaves_another_fields_correction_known`, `tests/formats/test_ms_originals.py::test_a_column_that_another_program_has_rewritten_is_no_longer_ours`

**Cost.** None.

**Review.** An independent review showed that when another program rewrites less than half of the ingested column with corrected data, those
rows are still read with their original weights. The choice is made for a whole field, from a sample of its rows.
`test_a_few_rows_that_were_given_the_corrected_data_are_read_with_their_weights` is expected to fail. The review also checked the kills in
`tests/audit/commands.py`. They are now timed from a draft's first file, whose name is new each time, so they are as strict as before.
