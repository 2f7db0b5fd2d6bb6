# A residual without gains kept an earlier export's flags and weights

Scripts: `residual-keeps-an-earlier-exports-flags`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A solve's gains were exported to a set, and then the residual of a run that had none. Half of the new column was flagged for lack of the old gains,
and its weights were scaled by them. Its image was off by 0.88 from the run's own.

**Cause.** An export without gains never touched the weights or the flags.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand.

**Test.** `tests/formats/test_ms_corrected.py::test_an_export_changes_nothing_but_its_column`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

If its source is read with the original weights or flags, such an export is made as one with gains of 1, which puts them back in the same atomic step.
The set's weights then suit the latest export, as documented. If another column still holds corrected data of that field, the command says that they no longer suit it.
A residual of the corrected column itself keeps the weights and flags, which are its own.

**Cost.** In a set that has had gains exported to it, such an export writes the weights and flags too, and needs room for them.

**What is left.** A set has one column of weights, so a corrected column and an uncorrected residual cannot both be right at once.
