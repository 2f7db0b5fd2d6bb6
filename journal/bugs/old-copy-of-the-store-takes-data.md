# A node with an old copy of the store acknowledged data that the cluster never had

Scripts: `audit/old-copy-of-the-store-takes-data`. State: partly fixed.

**How it showed.** A node restarted on a copy of the store, and acknowledged six chunks that no other node could read.

**Cause.** A store was known by an object that was written once, which every copy has.

**Fix.** Each node as it starts, and the leader every 5 s, writes a numbered mark to the store and names it in the catalog. A store that lacks it accepts and deletes nothing. The API and the coordinator look again after every put. Workers have no catalog, so their node stops them when its own check fails, which takes up to 5 s if a file system is swapped beneath them. A copy that is less than 5 s old can still take the store's place, and the store is then the one that is refused.

**Test.** `tests/state/test_identity.py::test_an_old_copy_accepts_and_deletes_nothing_until_it_is_trusted`, the two after it, and `tests/simulation/test_store_faults.py::test_a_store_that_goes_back_accepts_no_chunk`

**Cost.** One read of the catalog and one of the store for each put by the API or the coordinator. Restoring a store without its catalog needs `scrub --trust-store`. The catalog gains the key `store/mark`, whose absence means that no copy is known to be old.

**Review.** An independent review found that after a catalog and a store were both restored, the store that they replaced was still accepted, since its marks were later. One node that still had it mounted could take data and make the restored store the old one. The mark of a node's start is now kept for good and named in the catalog, and a store that is ahead must have it (`tests/state/test_identity.py::test_the_store_that_a_restored_backup_has_replaced_is_refused`). That leaves one empty object for each start of a node. The review also tested a node whose store is swapped beneath it (`tests/node/test_supervisor.py::test_a_node_whose_store_goes_back_stops_its_workers_until_the_store_returns`). By its reading, a slow backup of a live store can miss the marks and then needs `--trust-store`, and a command that serves the API with no cluster checks the marks but makes none.

**Still open.** A copy that was made since the last mark passes for the store.
`tests/state/test_identity.py::test_a_copy_that_was_made_since_the_last_mark_accepts_nothing` shows it, and is expected to fail.
