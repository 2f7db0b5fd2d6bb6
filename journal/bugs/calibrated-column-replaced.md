# An export deleted another program's calibrated data

Scripts: `files/calibrated-column-replaced`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `selfcal --to-ms` replaced any `CORRECTED_DATA`, and kept no copy. `export --column` named the output, where every other command's `--column` names the input.

**Cause.** Nothing told Skyfacet's columns from other programs'.

**Fix.** Each data column that Skyfacet writes carries a checksum of its values. A column that has none, or no longer matches it, is kept as `SKYFACET_ORIGINAL_` and its name, unless it is `MODEL_DATA`. `export` no longer takes `--column`.

**Test.** `tests/formats/test_ms_ownership.py::test_another_programs_column_is_kept_and_our_own_is_not`

**Cost.** The old and the new column are each read once more. A kept column takes its room until the user deletes it, and a column that an earlier version wrote is kept too.

**Review.** An independent review found that `tests/test_other_programs.py` changed only the option's name, and is as strict as before.
