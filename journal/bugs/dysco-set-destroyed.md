# An export left a compressed or a joined set impossible to open

Scripts: `files/dysco-set-destroyed`, `files/joined-set-destroyed`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `selfcal obs.ms --to-ms obs.ms` exited 0 on a set that Dysco had compressed, or that `msconcat` had joined. No program could open the set afterwards.

**Cause.** The export renamed `WEIGHT_SPECTRUM` and `FLAG` whatever their storage manager. Dysco knows its weights by name, and a joined set forwards its columns by name.

**Fix.** A column is renamed only if its manager is on a list of those that allow it. One that Dysco or the Stokes I manager holds by itself is copied to its kept name, and then removed. Any other is refused before the run, and so is a set that forwards its columns or keeps them all in one file. The new table is built as [a draft](../model-column-swap.md), and is opened once before it replaces the set's own.

**Test.** `tests/formats/test_ms_swap.py::test_a_compressed_set_is_corrected_and_keeps_its_originals`, `tests/formats/test_ms_swap.py::test_storage_that_is_not_known_to_be_safe_is_refused_before_the_run`

**Cost.** The new columns and the kept weights are not compressed. A set that `msconcat` joined, a set in one file, and a set on a file system with no symbolic links can no longer be given even `MODEL_DATA`.

**Review.** An independent review tried flags behind BitFlagsEngine: a model is written, with every other column unchanged, and corrected data are refused. It could not make a set with TiledDataStMan from Python, so that is still untried. It found that [writing to a part of a joined set](part-of-a-joined-set.md) harmed the whole.
