# An export damaged a set that another program had open

Scripts: `files/set-open-elsewhere`. State: fixed.

**How it showed.** A program that had the set open, but held no lock, saved its flags into a deleted file, or wrote its old `table.dat` back, after which the set would not open. A table that was open in the exporting process crashed it.

**Cause.** The export tested only casacore's lock, which a program releases between its operations.

**Fix.** The export is refused if another process has the set open, by casacore's own mark of use, or if this process has any of its files open. The mark is tested again just before the commit. A program that opens tables with no locking at all leaves no mark, and cannot be noticed.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_that_another_process_has_open_is_refused`, and the three tests after it.

**Cost.** A set must be closed everywhere, even by readers, before an export.
