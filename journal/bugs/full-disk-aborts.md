# An export onto a full disk aborted, and kept the room that it had taken

Scripts: `files/full-disk-aborts`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The command ended with SIGABRT, and left the unfinished column's files in the set.

**Cause.** Tidying began with a flush of the unfinished column, and so did the table's destructor, on a disk that was still full.

**Fix.** The free space is checked before the run, and again before writing. If a write fails all the same, a reserve of 1 MB is freed, and the new columns are removed without being flushed. Casacore's destructor writes `table.dat` to memory, through a link, and Skyfacet saves it.

**Test.** `tests/formats/test_ms_swap.py::test_a_disk_without_room_is_refused_before_the_run`, `tests/formats/test_ms_swap.py::test_a_disk_that_fills_during_the_export_gets_its_room_back`, `tests/formats/test_ms_swap.py::test_a_disk_that_fills_as_the_draft_is_closed_does_not_abort_the_export`

**Cost.** None.

**Review.** An independent review filled a small disk just as the draft was closed, and the command still aborted. It added the link to memory. The destructor also rewrites a few bytes of the draft's lock file in place, which could fail on a full file system that copies on writing. That was not tried, and the set would be unharmed.
