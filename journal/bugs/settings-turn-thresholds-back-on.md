# Printed settings turned a self-calibration's thresholds back on

State: fixed.

Found by: the table of every kind of run against every user of one.

**How it showed.** A self-calibration from the Python client had no automatic threshold or mask. Repeated with the output of `skyfacet settings`, it had both.

**Cause.** A setting of None was left out, and the command's defaults for these two are 1 and 5.

**Fix.** They are printed as 0, which turns them off.

**Test.** `tests/uses/test_every_use.py`, in the rows of a self-calibration and a branch.

**Cost.** None.
