# An export took the wrong column for the one that had been ingested

Scripts: `files/ingested-column-overwritten`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A calibrated column that equalled `DATA` in one window was overwritten, or the gains were applied to raw data. By reading, a set whose data had changed outside one chunk was also accepted as unchanged.

**Cause.** The export compared one chunk with each column, and took the first that matched.

**Fix.** The ingest records its column, and no export writes to it. Before corrected data are written, every stored sample that has a weight is compared with that column. Where no column is recorded, as for an older or a regrouped observation, every column is compared, and the export is refused if two match that are not the same in all correlations.

**Test.** `tests/formats/test_ms_ownership.py::test_the_ingested_column_is_found_although_one_window_equals_data`, and the three tests after it; `tests/test_other_programs.py::test_an_export_checks_the_whole_set_and_spares_the_ingested_column`

**Cost.** Writing corrected data downloads the whole observation, sorts it through scratch files and reads the source column once more. A file's description has a new field, `column`, which is null by default.
