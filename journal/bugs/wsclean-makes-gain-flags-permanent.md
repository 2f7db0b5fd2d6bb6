# Running WSClean made an export's flags permanent

Scripts: `wsclean-makes-gain-flags-permanent`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `DATA` was in casacore's default storage manager. After `export --to-ms`, WSClean wrote only `MODEL_DATA`. The image of `DATA` was then off by 0.3,
and a later export of gains for all the data left half of the set flagged.

**Cause.** An export's flags become the user's once the data have been written, and that was judged by the times of the storage manager's files, which other columns may share.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand.

**Test.** `tests/formats/test_ms_corrected.py::test_an_export_changes_nothing_but_its_column`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

Where those times have changed, every row was already compared with its checksum. If all of them match, the data now count as untouched.

**Cost.** None.

**What is left.** An export that left no checksums of its rows, as the earliest versions' did not, keeps its flags after such a write. Flags that a later export has already kept stay too.
