# A killed export could leave a set that would not open, or that hung every later export

Scripts: `files/killed-export-hangs`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After a kill during the removal of a `MODEL_DATA` that WSClean had added, later exports spun for ever or crashed. A kill during any other removal left a set that would not open until the next export. By reading, a power cut could also leave `table.dat` empty, since it was synced only after its rename.

**Cause.** Casacore changed the user's own table. It rewrites a shared manager's file in place, deletes a column's files before it stops naming them, and does not sync.

**Fix.** Casacore now changes only [a draft](../model-column-swap.md). Skyfacet syncs the new files and the new `table.dat`, renames them into the set, and only then deletes the old files. A column that shares its manager is never removed. [A trial](../export-trial.md) killed exports 8,368 times, and the set opened every time.

**Test.** `tests/formats/test_ms_swap.py::test_the_files_of_the_columns_that_stay_are_never_written`, `tests/formats/test_ms_swap.py::test_every_new_file_is_durable_before_the_set_names_it`, `tests/formats/test_ms_model.py::test_a_kill_while_the_old_column_is_removed_leaves_a_set_that_opens`

**Cost.** A replaced `MODEL_DATA` that shares its manager stays in the set, under a `SKYFACET_TEMPORARY_*` name, and keeps its room.

**Review.** An independent review found the replaced tests stricter than the old ones: they kill on both sides of the rename that commits, and read the set with no repair first. The kills of `tests/audit/commands.py` had become weaker. They were timed from the first change in the set's folder, which is now a check, 0.6 s before the writing in one measurement. They are now timed from the first file of a new column.
