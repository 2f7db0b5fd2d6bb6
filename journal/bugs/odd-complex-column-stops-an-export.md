# Three refusals of ordinary work, which the fixes to exports brought

Scripts: `odd-complex-column-stops-an-export`, `column-refused-for-flags-it-never-had`, `predict-refused-for-weights-it-does-not-use`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** An export of gains ended with a traceback if the set had a column of single complex numbers. A corrected column was refused for flags that only another column's export had set. A predict into a set that had lost Skyfacet's columns was refused, with advice that would have spoilt its weights.

**Cause.** Every complex column was probed as if it held visibilities. Any flag that was taken back counted against every corrected column. The refusal did not name the way out.

**Fix.** Only columns of arrays are data columns. A column whose own export added no flags loses none. The refusal now first offers `--column`, with which the predict is written.

**Test.** `tests/formats/test_ms_ownership.py::test_a_column_of_single_complex_numbers_is_no_data_column` and `tests/formats/test_ms_corrected.py::test_a_column_whose_export_added_no_flags_loses_none`.

**Cost.** An export's record has the new field `flagless`. Such a predict still needs `--column`, since it ingests a column with its weights, so its script still prints BUG. A column that did get flags is still refused if any are taken back, even another's.
