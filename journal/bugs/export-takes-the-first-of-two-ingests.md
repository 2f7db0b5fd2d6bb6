# An export took the first of two observations that had a set's rows

Script: `f1_two_ingests`. State: fixed.

Found by: an independent review of commit 81e25314.

**How it showed.** A set was ingested twice, with an H5parm for each window, and both were imaged with `--independent`. The export wrote NaN for all of the second window, and `--write-flags` flagged it.
And of two sets with the same rows but other data, the second was refused as changed.

**Cause.** Observations were matched to a set by their coordinates alone. The first served, as it rightly does for the Stokes parameters of one ingest.

**Fix.** Among several of one Stokes parameter, the samples decide. If two are of this very set and read it differently, the export is refused before anything is written, and `selfcal --to-ms` before its run.
Writing each window by its own ingest was tried. But such ingests hold every window, with weight 0 where their H5parm has no gain, so they may share out channels or times as well.

**Test.** `tests/client/test_exports.py::test_sets_with_the_same_rows_are_told_apart_by_their_samples`, and the test after it.

**Cost.** Such a set needs one H5parm that covers it.

**Namesakes.** Two sets with the same rows and the same name, in two folders and each with its own H5parm, were then both refused as changed. An independent review found that.
An ingest recorded only a set's name, so they looked like one set that was ingested twice and then edited. It now records the path too, and an observation is passed over if its set is still there and is another one.
If that path is gone, or format 5 did not record it, the name decides as before, since passing over the second ingest of one set would blank its samples.
`tests/client/test_exports.py::test_namesakes_with_their_own_h5parms_are_told_apart` shows it.
