# Ingesting again did not mend a lost chunk, as the runbook said that it would

Scripts: `state/ingest-again-does-not-mend`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A sealed observation's name was refused. Shards and resumed ingests reported success and sent nothing.

**Cause.** The client compared its chunks only with the checksums in the catalog, so it never reached the service's repair.

**Fix.** `GET .../checksum?stored=true` reads the chunk, and the client sends whatever fails, even to a sealed observation. Declaring the same files again restores the declaration and the contents. Each page of the chunk table, and the list of pages, has a spare copy in another folder. Sending a chunk again mends either copy from the other, so an observation that has lost its table and every chunk is made whole. If both copies are harmed, the page is rebuilt from the objects of its chunks. Nothing is written unless it has the checksum that names it. An observation from before this change gains its spares when it is ingested again.

If both copies and a chunk are gone, nothing says what that chunk was. Accepting whatever is sent could put other data under results that were made from the first, so that is refused in a sentence, with nothing changed. The source is at hand then, and can be ingested afresh.

**Test.** `tests/client/test_ingest.py::test_ingesting_again_mends_what_the_store_has_harmed`, the test after it, and `tests/state/test_table_recovery.py`.

**Cost.** A resumed ingest has the store read each chunk that it skips. The chunk table is written and stored twice. The protocol gains one optional parameter. Rebuilding a page reads its 4,096 chunks within one request.

**Review.** An independent review added the rebuilding of the table. It saw the tests of mending, of sealing a copy and of old copies fail with their fixes taken out. By its reading, `--shard` refuses files that were restored without their times, and says to repeat the command without `--shard`, which compares every chunk and mends.

A second review found that an ingest which an earlier version had begun was sealed with spares of only its later pages, so that a scrub called the others lost. Sealing now adds them
(`tests/state/test_table_recovery.py::test_an_ingest_that_began_without_spares_is_whole_once_it_is_sealed`). The test of sealing through outages allows four puts where it allowed two, which is the same two objects, and so is as strict.
