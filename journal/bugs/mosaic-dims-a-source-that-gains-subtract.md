# A mosaic dimmed a source that one run's gains subtract

State: fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** A source of 3 Jy lay outside one pointing's self-calibrated image, and inside another's. Wider dirty cubes with each one's `--gains` made a mosaic with 1.08 Jy there. 61a1122a does the same.

**Cause.** A dirty image lacks [the sources that its gains hold](../sources-that-gains-subtract.md). The guard on different skies knew only `--subtract` and `--fit-order`.

**Fix.** A run that has not restored such a source is refused beside one that has it, if it shows in their overlap. The sources are read from the run's own copy of the chain, so the run that solved may have been deleted.

**Test.** `tests/coordinator/test_directions.py::test_a_mosaic_joins_no_run_that_lacks_a_source_with_one_that_has_it`

**Cost.** Such a run must be cleaned to be joined.
