# CASA's virtual model hid the column that a predict wrote

Script: `f2_virtual`. State: fixed.

Found by: an independent review of commit 81e25314, with CASA 6.7.

**How it showed.** After `setjy(usescratch=False)`, `predict --to-ms` wrote `MODEL_DATA`, but `gaincal` and `uvsub` went on using the old model. Gains of 1 came out at 1.76.

**Cause.** CASA prefers a field's virtual model to the column, and an export did not look for one.

**Fix.** Such a field is refused before the run, with the command that removes the model. Other fields and other columns are written as before.
Removing it for the user was not built: it usually lies in the table of sources, which the one rename that commits a column cannot change.

**Test.** `tests/formats/test_ms_model.py::test_no_model_is_written_where_casa_would_prefer_its_virtual_one`

**Cost.** One `delmod`, even for a user whose next program is not CASA.
