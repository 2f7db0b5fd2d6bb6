# An export of one field gave another field's uncorrected columns the scaled weights

Scripts: `kept-column-of-another-field-gets-scaled-weights`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A set had two fields, and another program's `CORRECTED_DATA`. Field 1's gains were exported to `SELFCAL_DATA`, and then field 0's to `CORRECTED_DATA`, which moved the old column aside.
Field 1's images of the kept column and of the new one, in which its values were unchanged, were then 0.20 off.
Its weights were wrong in the same way after the export of a model, in the copy of `DATA` that it gets in a new column, and in a residual without gains once another field's had been written beside it.

**Cause.** A field's older columns were known by their names and by checksums of all their rows. An export of another field changes both, and renews only its own fields' records.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand.

**Test.** `tests/formats/test_ms_corrected.py::test_an_export_changes_nothing_but_its_column`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

The checksum is now of the field's own rows. In a column that an export has moved aside, or in which it has only copied this field, the values are compared with all those that were recorded, whatever their names were.

**Cost.** Opening such a column reads the field's rows of it once more. A column's record has the new field `written`.

**What is left.** Sets that an earlier version exported to, and copies of some rows, have [the limits of any older column](export-of-another-column-scales-twice.md).
