# A resumed push was sealed without its first chunks

Scripts: `resumed-push-seals-lost-chunks`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** A catalog was backed up during a push, and restored after that observation had been deleted. The sender resumed, was told that four chunks were there, sent the rest, and got 200 for its seal. The four did not exist.

**Cause.** Sealing took the catalog's rows on trust.

**Fix.** A seal lists the observation's objects, asks for each that the listing omits, and is refused with the first chunk that is lost. Sending that again mends it.

**Test.** `tests/state/test_observations.py::test_chunks_that_the_store_has_lost_are_not_sealed`

**Cost.** A seal makes one listing, reads the chunk table once, and holds 16 bytes for each object. That was not timed on a large observation.
