# An export onto a full disk aborted, and kept the room that it had taken

Scripts: `files/full-disk-aborts`. State: fixed.

**How it showed.** The command ended with SIGABRT, and left the unfinished column's files in the set.

**Cause.** Tidying began with a flush of the unfinished column, and so did the table's destructor, on a disk that was still full.

**Fix.** The free space is checked before the run, and again before writing. If a write fails all the same, a reserve of 1 MB is freed, and the new columns are removed without being flushed. If another program takes that room in the same instant, casacore still aborts as it closes the draft. The set is unharmed, and the next export removes the scratch folder.

**Test.** `tests/formats/test_ms_swap.py::test_a_disk_without_room_is_refused_before_the_run`, `tests/formats/test_ms_swap.py::test_a_disk_that_fills_during_the_export_gets_its_room_back`

**Cost.** None.
