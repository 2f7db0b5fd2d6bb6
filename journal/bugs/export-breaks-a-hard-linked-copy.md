# An export spoilt a copy that shared its files by hard links

Scripts: `export-breaks-a-hard-linked-copy`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A set with appended rows was copied by `cp -al`, and a model was exported to one copy. The other then did not open, or had 910 of its 1,274 rows.

**Cause.** Casacore may keep the true number of rows only in `table.lock`. The export empties that in place, which reaches every link, while its new `table.dat` reaches only one set.

**Fix.** An export is refused, before anything is changed, if the set's `table.lock` has another link. Any later writer would change that shared file too.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_whose_lock_file_is_also_a_copys_is_refused`

**Cost.** A set that was copied by hard links must be copied by `cp -a` first.
