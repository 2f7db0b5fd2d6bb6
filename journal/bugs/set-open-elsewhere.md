# An export damaged a set that another program had open

Scripts: `files/set-open-elsewhere`. State: fixed.

**How it showed.** A program that had the set open, but held no lock, saved its flags into a deleted file, or wrote its old `table.dat` back, after which the set would not open. A table that was open in the exporting process crashed it.

**Cause.** The export tested only casacore's lock, which a program releases between its operations.

**Fix.** The export is refused if another process has the set open, by casacore's own mark of use, or if this process has any of its files open. The mark is tested again just before the commit. A program that opens tables with no locking at all leaves no mark, so the open files of other processes are looked up in `/proc` too. That does not show other machines' programs, or other users'.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_that_another_process_has_open_is_refused`, the three tests after it, and `test_a_program_that_uses_no_locks_is_noticed`.

**Cost.** A set must be closed everywhere, even by readers, before an export. Reading `/proc` took 0.2 s on a very busy machine, and is done a few times for each set.

**Review.** An independent review held a set open with `table.nolocking`, before an export and during one. Neither was noticed, so it added the look at `/proc`.
