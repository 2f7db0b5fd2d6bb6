# Flagging a joined set did not change its next image

Scripts: `files/joined-set-stale`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A set from `msconcat` was "ingested earlier" after it had been flagged.

**Cause.** A forwarded column has no file of its own, so no file's times were part of the set's version.

**Fix.** A set with any such column has no version. Every job ingests it again, and `--shard` refuses it.

**Test.** `tests/client/test_reuse.py::test_a_set_that_forwards_its_columns_has_no_version`

**Cost.** Each job on such a set stores another copy, until that is deleted. `skyfacet ingest` under a name avoids this.
