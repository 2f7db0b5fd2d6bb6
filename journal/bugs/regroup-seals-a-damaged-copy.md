# One bad write spoilt a regrouped copy, a prediction or an accepted chunk, or failed a run

Scripts: `state/regroup-seals-a-damaged-copy`, `second-look/predict-completes-with-a-damaged-chunk`, `second-look/one-bad-write-fails-a-clean`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The store acknowledged one put but kept other bytes. A regrouping sealed a copy that could not be imaged, a predict listed a chunk that could not be read, and a clean failed for good. An ingest acknowledged such a chunk too.

**Cause.** Tiles, manifests and one copy of a checkpoint were read back, each by its own code. Nothing else was.

**Fix.** `store.write` reads every object back, and puts it again if it is wrong. All that a commit names is stored through it, and the separate readings are gone. The viewer's zoom levels are not, since nothing names them and they are rebuilt when damaged. A directory store drops the pages of a file once it is synced, so the reading asks the disk. It also leaves alone a file that already holds the right bytes, so that a repeated put cannot spoil a named object, and [checks a file before it renames it](slow-spoilt-put-replaces-a-chunk.md). Ceph and S3 do the same: a put takes effect only if the key is free, and otherwise only if the object does not read back as those bytes. On S3 that is as atomic as the server's `If-None-Match`, and an object of over 64 MiB is looked for before it is uploaded.

**Test.** `tests/store/test_store.py::test_a_write_returns_only_once_the_store_holds_its_bytes`, `tests/simulation/test_simulation.py::test_an_object_that_is_named_without_being_read_back_is_caught` and `tests/simulation/test_regrouping.py::test_spoilt_writes_lose_no_sample_of_a_regrouping`. The simulation's `--by-kind writes` spoils objects of every kind.

**Cost.** Each byte of an ingest, a predict and a regrouping is read once more, as is the second copy of a checkpoint. A writer holds an eighth of the object more, from 1 to 16 MiB. A repeated put reads the object that is there.

**Review.** An independent review made puts conditional on Ceph and S3, where a spoilt repeat could replace a named object. The expected failure that showed this put other bytes into a store in memory, which no backend could tell from a repair. It is replaced by `tests/store/test_store.py::test_a_spoilt_repeat_whose_writer_dies_leaves_the_named_object_sound`, which spoils the bytes beneath each real backend. Two first puts that overlap on an S3 server that ignores the condition could still replace each other. The review added `tests/coordinator/test_regrouping.py::test_verifying_a_regrouping_reads_its_copy`. The replaced tests of a tile and of a checkpoint in `tests/workers/test_resident.py` are stricter than before: they demand that nothing is left behind, and that both copies are sound. The planted bug `non-atomic-chunk` must now switch off the reading back to exist at all, and the finding that the checker must make is unchanged, so it is as strict. With the reading back of models switched off, a dropped tile can also show as a model that cannot be committed, so the test of that planted bug now accepts that finding too.

**Servers that ignore the condition.** That gap was real, and wider: on such a server any repeat of a small object overwrote it. No client can close it, since a look and a put are two requests. Unique keys for each attempt would, but
chunks' keys follow from their content in every stored table. So the contract is narrower: before its first put of each kind, whole or in parts, a process creates one key twice. Unless the second is refused, it only reads that store, and says why.
`tests/store/test_s3_store.py::test_a_server_that_takes_no_condition_is_only_read` fails without this. The test of an upload that changes in memory now runs on a server with conditions, and the spoiling proxy now passes the parts' checksums on.
