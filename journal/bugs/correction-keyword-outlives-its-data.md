# The mark of corrected data belonged to a column, and survived its rewriting

Scripts: none. State: fixed.

**How it showed.** By reading. A residual without gains for a second field dropped the keyword, so the first field's corrected data were read with the original weights and flags. The keyword also stayed when another program rewrote the column, whose calibration was then refused.

**Cause.** `SKYFACET_CORRECTED_FROM` was one name for a whole column, with nothing to tie it to the values.

**Fix.** The record is kept for each field, and counts only while the column matches its checksum. The choice of weights no longer depends on a column's lacking a keyword.

**Test.** `tests/formats/test_ms_originals.py::test_a_residual_for_one_field_leaves_another_fields_correction_known`, `tests/formats/test_ms_originals.py::test_a_column_that_another_program_has_rewritten_is_no_longer_ours`

**Cost.** None.
