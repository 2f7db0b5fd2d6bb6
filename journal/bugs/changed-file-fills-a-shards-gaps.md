# A sender of a changed file added chunks before it found the change

State: fixed.

Found by: an independent review of 6f4d27a4, by reading.

**How it showed.** One shard had sent the second half of a set. The set was edited in rows that its fingerprint misses, and was ingested again whole. That command failed rightly, but had by then sent the first half of the new version. The observation had every chunk, of two versions, so any other sender would have sealed it.

**Cause.** Comparing and sending were one pass, in the order of the chunks.

**Fix.** Unless the files' version is the one that was first declared, a sender compares all the chunks that are there before it sends any.

**Test.** `tests/client/test_ingest.py::test_a_changed_file_adds_no_chunk_that_another_sender_could_seal`

**Cost.** Resuming from a set that has been written to or copied reads it twice.
