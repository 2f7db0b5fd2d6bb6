# Ingesting again did not mend a lost chunk, as the runbook said that it would

Scripts: `state/ingest-again-does-not-mend`. State: partly fixed.

**How it showed.** A sealed observation's name was refused. Shards and resumed ingests reported success and sent nothing.

**Cause.** The client compared its chunks only with the checksums in the catalog, so it never reached the service's repair.

**Fix.** `GET .../checksum?stored=true` reads the chunk, and the client sends whatever fails, even to a sealed observation. Declaring the same files again restores the declaration and the contents. A lost page of the chunk table is still not mended, because it records how chunks were grouped into requests, which a repeat need not match. It needs a backup, or a new ingest.

**Test.** `tests/client/test_ingest.py::test_ingesting_again_mends_what_the_store_has_harmed`

**Cost.** A resumed ingest has the store read each chunk that it skips. The protocol gains one optional parameter.
