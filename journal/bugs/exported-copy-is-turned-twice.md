# Data that CASA had turned were turned again once Skyfacet had exported them

Scripts: `exported-copy-is-turned-twice`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** After `--copy-to` of a column that `applycal` had turned, `--parang` gave Q = -0.014 for 0.3. `--to-column` and `SKYFACET_ORIGINAL_CORRECTED_DATA` did the same.

**Cause.** Only CASA's tasks were followed, and an export recorded nothing of where its column came from.

**Fix.** An export notes in its column's keyword `SKYFACET_TURNED` which fields are turned, there and in the column that it keeps, and how many of CASA's tasks had run. `formats/ms/turned.py` follows the tasks and these notes in order.
A line in `HISTORY` would survive CASA's copies, but could not appear in the same step as the column.

**Test.** `tests/polarisation/test_odd_tables.py::test_an_export_of_a_turned_column_is_turned_too`, and `test_the_fields_that_an_export_leaves_stay_turned`

**Cost.** What 61a1122a exported has no note. A program that copies a column without its keywords loses it, and then `HISTORY` alone decides. CASA was not run.
