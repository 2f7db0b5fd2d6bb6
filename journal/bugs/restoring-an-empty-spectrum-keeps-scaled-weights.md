# The guide's command left the weights scaled if `WEIGHT_SPECTRUM` had been empty

Scripts: `restoring-an-empty-spectrum-keeps-scaled-weights`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A set had the column with no values in it, as CASA's fillers leave it. After an export and the guide's command for restoring the weights, they were still scaled, and other programs' image of `DATA` was off by 0.14.

**Cause.** The kept column was empty too, and TaQL passes over cells that have no value.

**Fix.** `skyfacet restore-ms` has replaced the guide's commands.

**Test.** `tests/formats/test_ms_restoring.py::test_a_restored_set_is_as_if_this_version_had_exported_to_it`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

The guide's commands give such rows the values of `WEIGHT`, which no export changes. That serves for sets that earlier versions exported to as well. The script has the old command written into it, and so still prints BUG.

**Cost.** None.

**What is left.** Nothing.
