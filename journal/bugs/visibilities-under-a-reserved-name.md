# Visibilities could be written under a reserved name

State: fixed.

Found by: an independent review of commit 234499e2.

**How it showed.** `--to-column SIGMA_SPECTRUM`, `FLOAT_DATA` or `IMAGING_WEIGHT` added a column of visibilities under that name, which other programs would read as something else.

**Cause.** Only the names of the columns that the set already had were refused, with `DATA` and `WEIGHT_SPECTRUM`.

**Fix.** So is every optional column of casacore's main table, except `MODEL_DATA` and `CORRECTED_DATA`.

**Test.** `tests/formats/test_ms_corrected.py::test_what_would_lose_data_is_refused`

**Cost.** None.
