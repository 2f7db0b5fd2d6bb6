# An export applied an H5parm whose cross-hand phase had changed

Scripts: `changed-cross-hand-phase-of-an-h5parm-is-exported`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** The phase between X and Y was changed after the ingest. The export passed, and cross hands of 0.3 Jy were off by 0.288.

**Cause.** The H5parm was judged only by the Stokes parameter that had been ingested, which that phase does not touch.

**Fix.** An ingest records a digest of the whole file, and an export refuses any other. It also refuses a file that is written to while it works.

**Test.** `tests/client/test_exports.py::test_a_set_that_was_ingested_with_an_h5parm_is_exported_with_it`

**Cost.** An ingest and an export each read the whole H5parm once. Even a table that was added later counts as a change.
