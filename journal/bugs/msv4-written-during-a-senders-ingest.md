# Another sender sealed a mixture of two versions of an MSv4

Scripts: `msv4-written-during-a-senders-ingest`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** An MSv4 was flagged while one of two senders read it. That sender failed, but the other sealed the observation, with the new flags in 11 of the file's 12 windows.

**Cause.** The file was checked only after all its chunks had been sent, and any sender seals an observation that has all its chunks.

**Fix.** Each lot of chunks is read into scratch space, and its partition is then checked before any of them is sent. So every chunk that is sent is of the file as it was opened.
The same check covers shards, and an H5parm that is applied during the ingest. The whole file is still checked at the end.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`

**Cost.** A partition's files are listed once more for each lot, which holds up to 2^29 samples.

**What is left.** A write to partitions that have all been read already fails their sender, but does not stop another from sealing. The observation is then the file as it was before that write.
