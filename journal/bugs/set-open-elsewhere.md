# An export damaged a set that another program had open

Scripts: `files/set-open-elsewhere`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A program that had the set open, but held no lock, saved its flags into a deleted file, or wrote its old `table.dat` back, after which the set would not open. A table that was open in the exporting process crashed it.

**Cause.** The export tested only casacore's lock, which a program releases between its operations. It then deleted the files of the columns that it had replaced, which the other program's `table.dat` still named. A program that uses no locks writes that file back whenever it closes a table that it opened for writing.

**Fix.** A set that is seen to be open is refused, as before. For a program that cannot be seen, no file is deleted or emptied: a rewritten column [alternates between two sets of files](../one-column-exports.md), so every earlier `table.dat` stays whole. `FLAG` keeps its files unless `--write-flags` is given.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_is_whole_after_an_unseen_program_has_outlasted_several_exports`, and the tests around it.

**Limit.** After `--write-flags`, flags that such a program saves go to the superseded files. Those are then kept for good, but are the set's flags only if the program writes its table back.
An independent review of commit 61a1122a counted that as a loss. `test_flags_that_an_unseen_program_saves_after_added_flags_count` reproduces it. Closing the table keeps the flags, so it takes a program that uses no locks, cannot be seen, saves flags after the export, and is then killed. That case is expected to fail.

No fix was found. The program writes into the files that it opened, so its flags count only if the export's go into the same files. But casacore cannot change those in place and be safe from a kill, which an export promises.
And each writer would put back whole tiles from its own cache, so either could erase the other's flags for good, where today both sets stay on the disk. `--copy-to` and a plain export leave `FLAG` alone.

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

The export is refused if another process has the set open, by casacore's own mark of use or by `/proc`, or if this process has any of its files open. That is tested again just before the commit.

Neither shows a program without locks that is another user's or on another machine, so the export also avoids the harm. It deletes no file that an earlier `table.dat` names. If that is written back, the set is whole and as it was before the export, with the other program's work in it. If only flags are saved, they go to the column that was `FLAG`, which is kept as `SKYFACET_ORIGINAL_FLAG` or `SKYFACET_PREVIOUS_FLAG`. Its checksum shows that, so Skyfacet reads those flags too, and the next export puts them in `FLAG`.

**Cost.** A set must be closed everywhere, even by readers, before an export. Reading `/proc` took 0.2 s on a very busy machine, and is done a few times for each set. One superseded copy of each replaced column stays on the disk, and so do all superseded flags, at two bits for each correlation in each export. The room that a repeated export needs at its peak is the same as before, but for those flags.

**Review.** An independent review killed exports at a spread of their writes, on sets that 30df955 or 079fca2 had exported to: with Dysco, DP3's usual storage, one shared
`StandardStMan`, and `uvceti`. Each was as it was, or complete. After ten more exports casacore copied and deleted each set, DP3 copied, updated and overwrote it, and WSClean cleaned it.
From the third export on, `lwa` grew by 36 kB and twelve files, 1.7% of its first size, for each export of corrected data and a model. That has no bound, and is left so, since
it is what keeps an old `table.dat` whole. A copy that loses its files' times keeps its superseded columns for good. `tests/support/export_trial.py` had stopped comparing
`SKYFACET_PREVIOUS_FLAG` and counting superseded files. It does both again, except after a second whole export, where they rightly differ. The counts in `test_ms_model.py`
and the kills in `test_ms_corrected.py`, which still fall on both sides of the commit, are as strict as before.

A second review read the change to `tests/support/export_trial.py`. An export that left the old set is compared as strictly as ever. Only after two whole exports are the superseded flags and files left out.

**Why that was not enough.** Nothing shows when such a program has gone, and the disk cannot hold every copy for ever. So when a column is replaced once more, the large files of its older copy are emptied, unless they have been written. If the program outlasts two exports of one column (or one of two fields) and then writes its table back, the set opens, with `DATA`, the flags and the kept originals whole. The columns that Skyfacet had written give an error when they are read. Writing the new values into the old files was rejected, since a killed export would leave a mixture, and an old table would lose the original weights.
The last case of `test_a_set_still_opens_after_an_unseen_program_has_outlasted_two_exports` showed it, and was expected to fail.

**Tried and undone.** 5157be0 emptied nothing, and that case passed. But every export then made the set larger for good, by about 50 bytes a visibility for corrected data, which is more than `DATA` itself.
That would fill the disk of everyone who exports in a loop, to protect columns that one more export makes again. A lease on a file would show another user's program, but not another machine's, and a limit on age only moves the fault.
So no fix keeps both the disk and every old table whole.

One part of it was kept. A table that had been written back gave out the numbers of later files again, so the next export overwrote files that a second such program still named. New files are now numbered beyond all that are in the folder:
`test_an_export_overwrites_no_file_of_a_table_that_was_displaced`.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
