# An export damaged a set that another program had open

Scripts: `files/set-open-elsewhere`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A program that had the set open, but held no lock, saved its flags into a deleted file, or wrote its old `table.dat` back, after which the set would not open. A table that was open in the exporting process crashed it.

**Cause.** The export tested only casacore's lock, which a program releases between its operations. It then deleted the files of the columns that it had replaced, which the other program's `table.dat` still named. A program that uses no locks writes that file back whenever it closes a table that it opened for writing.

**Fix.** The export is refused if another process has the set open, by casacore's own mark of use or by `/proc`, or if this process has any of its files open. That is tested again just before the commit.

Neither shows a program without locks that is another user's or on another machine, so the export also avoids the harm. It deletes, empties and overwrites no file that any earlier `table.dat` names. If one is written back, the set is whole and as it was when that program opened it, with the other program's work in it. If only flags are saved, they go to the column that was `FLAG`, which is kept as `SKYFACET_ORIGINAL_FLAG` or `SKYFACET_PREVIOUS_FLAG`. Its checksum shows that, so Skyfacet reads those flags too, and the next export puts them in `FLAG`.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_that_another_process_has_open_is_refused` and the three tests after it, `test_a_program_that_uses_no_locks_is_noticed`, `test_an_unseen_program_that_writes_its_table_back_leaves_the_set_as_it_was`, `test_flags_that_an_unseen_program_saves_after_an_export_count`, `test_a_set_still_opens_after_an_unseen_program_has_outlasted_two_exports`, `test_any_earlier_table_can_be_written_back_even_after_another_was`, `test_superseded_files_are_removed_on_request_and_a_full_disk_says_so`

**Cost.** A set must be closed everywhere, even by readers, before an export. Reading `/proc` took 0.2 s on a very busy machine, and is done a few times for each set. Every export makes the set larger by the columns that it writes, which with four correlations is 32 bytes a visibility for a model, and about 50 for corrected data. Only the owner can know that the set is closed everywhere, so only the owner frees that room, with `remove_superseded_files`. An export that lacks room is refused before its run, and says how much that would free.

**Review.** An independent review killed exports at a spread of their writes, on sets that 30df955 or 079fca2 had exported to: with Dysco, DP3's usual storage, one shared
`StandardStMan`, and `uvceti`. Each was as it was, or complete. After ten more exports casacore copied and deleted each set, DP3 copied, updated and overwrote it, and WSClean cleaned it.
`tests/support/export_trial.py` had stopped comparing
`SKYFACET_PREVIOUS_FLAG` and counting superseded files. It does both again, except after a second whole export, where they rightly differ. The counts in `test_ms_model.py`
and the kills in `test_ms_corrected.py`, which still fall on both sides of the commit, are as strict as before.

A second review read the change to `tests/support/export_trial.py`. An export that left the old set is compared as strictly as ever. Only after two whole exports are the superseded flags and files left out.

**What was tried.** 1ba19d1 kept one superseded copy of each column, and emptied the one before it. A program that outlasted two exports then left a set whose
`WEIGHT_SPECTRUM` could not be read. Nothing shows when such a program has gone: a lease on a file would show another user's program, but not another machine's, and an age limit only moves the fault.
So the emptying has gone, with its list of files and `test_one_superseded_copy_is_kept_and_any_that_has_been_written`, which demanded it. A table that had been written back also gave out
the numbers of later files again, so the next export overwrote files that a second such program still named. New files are now numbered beyond all that are in the folder.
Writing the new values into the old files was rejected, since a killed export would leave a mixture, and an old table would lose the original weights.
