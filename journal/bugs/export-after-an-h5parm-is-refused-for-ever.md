# A set that was ingested with an H5parm could not be exported to

Scripts: `files/export-after-an-h5parm-is-refused-for-ever`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The export said that `DATA` had changed, and advised an ingest that ended in the same way.

**Cause.** Nothing recorded that an H5parm had been applied, so the raw column was compared with corrected chunks.

**Fix.** A file's description names its H5parm. The export applies that to each correlation, shows that the result is what was ingested, and then applies the run's gains. A new set's weights follow both.
If the H5parm has gone or changed, the refusal names it. What 61a1122a ingested does not name one, and is still refused, but the advice to ingest again now works, and a job that is given the file does so by itself.

**Test.** `tests/client/test_exports.py::test_a_set_that_was_ingested_with_an_h5parm_is_exported_with_it`

**Cost.** Such data are compared to 1e-6 and not bit for bit, since an ingest forms the same value in other steps. The H5parm's path is visible to the cluster's users, as the file's name is.
