# A prediction was written to another snapshot of a drift scan

Scripts: `files/other-snapshot-accepted`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `predict --to-ms` replaced `MODEL_DATA` in a set that was an hour later and 15 degrees away.

**Cause.** Only rows, uvw and frequencies were compared, and such snapshots agree in all three.

**Fix.** Every export also compares the phase centre, and the times of one stored chunk, and checks all its sets before it writes to any.

**Test.** `tests/formats/test_ms_ownership.py::test_another_snapshot_with_the_same_baselines_is_refused`

**Cost.** None.
