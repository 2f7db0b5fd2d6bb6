# A predict of one field gave the others a model of 0

Scripts: `files/predict-zeroes-the-calibrators-model`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After the first predict for a target, CASA's `gaincal` found no solutions for the calibrator in the same set.

**Cause.** Without `MODEL_DATA`, CASA takes every field for a point of 1 Jy. The new column began as zeros.

**Fix.** Rows that are not predicted, and had no value, get 1 in their parallel hands. A column of another name still gets 0.

**Test.** `tests/formats/test_ms_model.py::test_rows_keep_their_order_and_other_fields_their_model`. CASA itself was not run again.

**Cost.** None.
