# An export unpickled files that others could replace

Scripts: `files/planted-pickle`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Whoever could write to a Measurement Set's folder swapped the export's scratch folder, and ran code as the
exporting user.

**Cause.** `RowSorter` opened its scratch files again by name.

**Fix.** The scratch files have no names, and stay open. There are at most 64, each for a range of rows.

**Test.** `tests/node/test_local_strangers.py::test_an_export_unpickles_nothing_that_has_a_name`

**Cost.** Scratch space is freed in 64 steps, and not slab by slab.
