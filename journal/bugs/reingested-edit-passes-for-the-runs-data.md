# An old run exported to edited data that had taken its observation's name

Scripts: `reingested-edit-passes-for-the-runs-data`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A set was ingested and solved on. One dump was rescaled, the observation was deleted, and the set was ingested again under that name. The old run then exported to it, with gains that were solved on other data.

**Cause.** An equal fingerprint was taken for equal data, but it covers only a sample of a large set.

**Fix.** A seal records a digest of every chunk's checksum, and a run keeps its observations' digests. A new observation stands for the old one only if that is equal too.

**Test.** `tests/cli/test_names.py::test_edited_files_are_not_taken_for_those_that_a_run_read`

**Cost.** Observations have the new field `digest`. An earlier version's have none, so once one is deleted its runs can no longer export to a set.
