# An MSv4 whose partitions were symbolic links gave its old image after it was flagged

Scripts: `linked-partition-is-stale`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** After a third of its dumps had been flagged, a job that was given the file used the observation that was ingested earlier.

**Cause.** A file's version lists the sizes and times of all that it holds, and `rglob` does not enter linked folders. The check for a write during an ingest missed linked folders of chunks likewise.

**Fix.** Both use one walk that follows links, and enters each folder once.

**Test.** `tests/formats/test_msv4.py::test_a_write_behind_a_symbolic_link_is_noticed`

**Cost.** A set with linked folders is ingested anew once. Other sets keep their versions.
