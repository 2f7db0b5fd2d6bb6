# Ingesting again did not mend a lost chunk, as the runbook said that it would

Scripts: `state/ingest-again-does-not-mend`. State: partly fixed.

**How it showed.** A sealed observation's name was refused. Shards and resumed ingests reported success and sent nothing.

**Cause.** The client compared its chunks only with the checksums in the catalog, so it never reached the service's repair.

**Fix.** `GET .../checksum?stored=true` reads the chunk, and the client sends whatever fails, even to a sealed observation. Declaring the same files again restores the declaration and the contents. A lost or damaged page of the chunk table, or list of pages, is rebuilt from the objects of its chunks when one of them is sent again, and is written only if it has the checksum that names it. That fails, with a sentence, if one of those objects is harmed too, or if a client of the HTTP interface grouped its chunks in an order that an ingest never uses. It then needs a backup, or a new ingest.

**Test.** `tests/client/test_ingest.py::test_ingesting_again_mends_what_the_store_has_harmed`, the test after it, and `tests/state/test_table_recovery.py`, whose last test is expected to fail.

**Cost.** A resumed ingest has the store read each chunk that it skips. The protocol gains one optional parameter. Rebuilding a page reads its 4,096 chunks within one request.

**Review.** An independent review added the rebuilding of the table. It saw the tests of mending, of sealing a copy and of old copies fail with their fixes taken out. By its reading, `--shard` refuses files that were restored without their times, and says to repeat the command without `--shard`, which compares every chunk and mends.
