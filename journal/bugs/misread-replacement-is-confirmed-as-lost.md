# A node that alone misread a mended chunk had it confirmed as lost

Scripts: `misread-replacement-is-confirmed-as-lost`. State: fixed.

Found by: an independent tester of the second opinions.

**How it showed.** A chunk was lost, and mended by sending it again. A node that misread the replacement answered 500 "The store has lost ...", while another served the chunk.

**Cause.** [The other node](misreading-api-calls-sound-data-damaged.md) was asked only about the original, which stays lost for good. Likewise it was asked only about the first copy of a table that seemed beyond repair.

**Fix.** An error also carries the ranges of the replacement or the spare copy, and the other node confirms it only if it finds both copies damaged.

**Test.** `tests/service/test_second_opinions.py::test_a_node_that_alone_misreads_a_mended_chunk_does_not_call_it_lost` and the test after it.

**Cost.** To confirm real damage takes one more read.

**What is left.** If both copies of a table are really damaged, the other node does not try whether it could rebuild the table from the chunks.
