# Sisco columns could not be replaced, and were decompressed again and again

Scripts: `sisco-model-column-stops-a-predict`, `sisco-data-are-decompressed-again-and-again`. State: a stated limit remains.

Found by: an independent review of commit 513317c5.

**How it showed.** A `MODEL_DATA` or `CORRECTED_DATA` in Sisco refused an export. An ingest of a Sisco column cost 7 times one reading for 6e6 visibilities, and 14 times for 4.6e7.

**Cause.** Sisco was not among the managers that are known to be safe to retire. It decompresses from the first row whenever a table is opened or a read goes back, and an ingest opens the table for each probe and each part.

**Fix.** Such a column is retired like Dysco's. Another program's is copied first, and may now have several shapes, or cells that were never written, which become zeros.

An ingest decompresses the column into a scratch file, which serves the check and the sending. For 6e6 visibilities it now takes 2.6 CPU seconds, against 1.2 for a plain column and 1.0 for one reading. Without room for that file it reads as before, and says so.

| option | why it lost |
|---|---|
| keep the table open between reads | the checks go back within each block, each window makes its own pass, and each sending process would decompress all that comes before its part |
| decompress once for the check, and again for the sending | 2.9 s more than a plain column, where one reading took 0.9 s. An ingest of several files still does so, since all are checked before any is sent, and their copies would have to fit at once |

An export had the same fault in another form. Asking which cells are filled counts as a read, so the values that followed began again: 38 batches took 14.5 s, where the values alone took 0.33 s. Each cell is now read once.

**Test.** `tests/formats/test_ms_storage.py`, and the case `sisco` of `tests/formats/test_ms_swap.py::test_exports_that_are_killed_between_other_programs_writes_harm_nothing`.

**Cost.** Scratch space for one file's column, uncompressed.

**Not covered.** An export still goes back, and so is slow, in a Sisco column of a set whose windows or fields are interleaved.
