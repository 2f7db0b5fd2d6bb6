# An unfinished run's early gains were exported as its own

Scripts: `unfinished-run-exports-its-first-gains`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `export RUN --gains g.h5` of a self-calibration that was paused wrote an early cycle's gains without a remark. Their image was 6.8e-2 from that of the final ones.

**Cause.** The table that is meant by default moves with the cycles, and the export did not look at the run's state.

**Fix.** Gains are written to a file, or plotted, only if the run is complete or the table is named.

**Test.** `tests/cli/test_side_files.py::test_an_unfinished_runs_gains_are_written_only_if_they_are_named`

**Cost.** None.

**What is left.** Nothing. In Python, `gains()` still returns the latest table of a run that is going, for watching it.
