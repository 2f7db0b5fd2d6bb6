# A process kept the locations of chunks that it had misread once

Scripts: none. State: fixed.

Found by: an independent review, as a suspicion.

**How it showed.** Tests showed it in three ways.

- A block of 512 locations was misread in one row, and kept. When that row was wanted, long after the fault had passed, the sound table was called damaged, once.
- A read gave the bytes of another observation's table, whose rows have the right checksums for their places. The chunks were then called lost for as long as the block stayed in the cache.
- An API had cached a block before it was damaged. A chunk that was sent again through it was acknowledged, and its row was not mended.

No wrong data were read. A chunk's key is in its own observation's folder, and holds a digest of the chunks' checksums, so another table's row names no object with other data.

**Cause.** The cache held blocks whose rows were checked only when they were used. It was emptied only after a row had failed that check, and the failure was reported all the same.

**Fix.** After any damage to a cached location, or to what is read there, `ChunkTable.with_location` empties the cache and tries once more from the store. Ingest, which decides what to mend, no longer uses the cache.
By reading, the other caches of the store keep only bytes that have passed a checksum: those of chunks, gains, tiles, zoom levels, plans, indices and contents.

**Test.** `tests/state/test_observations.py::test_a_location_that_was_misread_beside_another_is_read_again`, and the two after it.

**Cost.** A chunk that is really damaged is read twice. For a sealed observation, a chunk that is sent again costs two more small reads of the store, and a request for its checksum costs one.
