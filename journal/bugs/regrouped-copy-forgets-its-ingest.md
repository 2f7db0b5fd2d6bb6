# A regrouped copy forgot how its original was ingested

Scripts: `files/regrouped-copy-overwrites-the-ingested-column`, `files/regrouped-copy-exports-the-wrong-weights`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After `ingest --column MODEL_DATA` and `regroup`, a predict of the copy replaced `MODEL_DATA`, and no column kept its values.
After `ingest --weights-from SIGMA`, `--copy-to` from a run of the copy wrote weights of 1 where the run had used 100.

**Cause.** The column, the source of the weights and the windows left out were only in the senders' declarations, and a copy has no senders.
The client took "no files" to mean that the chunks had been pushed, so that there was nothing to protect.

**Fix.** The service answers `GET /observations/NAME/files` for every observation, from `state/observations/source_files.py`. A copy's record keeps its original's file, so the original may be deleted.
A copy that 61a1122a made asks its original. If that has gone, and the copy is not known to be of pushed or simulated chunks, its export is refused.
So is that of a copy of several files, whose rows are mixed. That used to fail later, as a mismatch of rows.

**Test.** `tests/client/test_exports.py::test_a_regrouped_copy_remembers_how_its_file_was_read` and `test_a_copy_that_cannot_name_its_file_is_not_exported`.

**Cost.** About 200 bytes in a copy's record. An earlier copy of a file whose original has been deleted can still be imaged, but not exported to its set.
