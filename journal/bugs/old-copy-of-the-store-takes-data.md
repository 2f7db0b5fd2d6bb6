# A node with an old copy of the store acknowledged data that the cluster never had

Scripts: `audit/old-copy-of-the-store-takes-data`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A node restarted on a copy of the store, and acknowledged six chunks that no other node could read.

**Cause.** A store was known by an object that was written once, which every copy has. A first fix renewed a mark every 5 s, so a younger copy
could still take the store's place, without the last seconds' data.

**Fix.** Each node as it starts, and the leader every 5 s, writes a numbered mark to the store and names it in the catalog. A store that lacks it
accepts and deletes nothing, and its node stops its workers. A folder has two more rules.

A write counts only once a mark has been named that was made after it, and the object has been seen beside that mark. So a snapshot that passes has all that was ever
acknowledged, whenever it was made, and even if every node starts on it after a crash. No clock is involved. A writer that loses the race for a mark twice can use the second
winner's, so none waits for ever.

Such a whole copy must not shut the other nodes out either. Each mark names the machine, device and inode from which it was made. The first from a new place
waits until another node's mark has arrived there, which in a copy it never does. If the leader makes no marks, every other node does. Only if there is no leader, or no mark for 20 s, does a node go ahead alone,
as it must after a remount. By the first rule that loses nothing.

A copy that is made file by file while data arrive is no snapshot. It passes only if it caught the very last mark and no other node is running. It is then a store that has lost objects, which a scrub lists, and it does hold whatever is acknowledged from then on.

**Test.** In `tests/state/test_identity.py`, `test_whenever_a_copy_comes_the_store_that_is_accepted_has_all_that_was_acknowledged` swaps the folder, or rolls it back, before each call
that a put makes. See also `test_a_copy_that_was_made_since_the_last_mark_accepts_nothing`, `test_a_whole_copy_does_not_take_the_place_of_a_store_that_is_in_use`,
`test_a_store_that_is_mounted_anew_is_soon_used`, and `tests/node/test_supervisor.py::test_a_node_whose_store_goes_back_stops_its_workers_until_the_store_returns`.

The change moved the simulation's random numbers, and `test_an_object_that_is_named_without_being_read_back_is_caught` then failed for chunks. Its one episode spoilt three, and its trace shows
each put a second time, half a second or so later, so the planted bug did no harm that a judge could catch. The test was wrong to depend on that luck. It keeps its seed and its 250 faults, and the planted bug now also leaves out the second put.

**A bug that the fix caused.** The sweep of a run that had just ended deleted the zoom levels that a viewer was writing, and the longer put then noticed, and answered 503.
`tests/service/test_page.py::test_a_day_on_a_cluster` met that in 3 of 12 runs on crowded cores. The sweep now keeps the zoom levels of the tiles that it keeps
(`tests/state/test_runs.py::test_a_sweep_keeps_results_and_verify_names_damage`).

**Cost.** One read of the catalog and one of the store for each put by the API or the coordinator. On a folder there is also an empty object, a commit and a deletion, which a process's concurrent writers share.
So the viewer builds no zoom levels there while the catalog takes no writes. A folder that is new to a machine takes no writes for up to 10 s, or 20 s if no other node runs.
Restoring a store without its catalog needs `scrub --trust-store`. The catalog gains the key `store/mark`, whose absence means that no copy is known to be old.

**Review.** An independent review of the first fix found that after a catalog and a store were both restored, the store that they replaced was still accepted, since its marks were later. The mark of a node's start is now kept for good and named in the catalog, and a store that is ahead must have it (`tests/state/test_identity.py::test_the_store_that_a_restored_backup_has_replaced_is_refused`). That leaves one empty object for each start of a node. By its reading, a slow backup of a live store can miss the marks and then needs `--trust-store`.

A second review copied a home to a new place, and timed `up`, `scrub` and an ingest with and without a cluster. Only one waited: an ingest with no cluster, in a home that was moved after its cluster had been killed, took 25 s.
Forty processes that wrote 100 kB objects at once met no error, and none waited over 0.6 s, even among 3,000 marks of starts. They wrote 644 a second, against 1,242 or more at the start of the round, and one alone wrote 188 against 590.
An ingest of 90 chunks took 1.1 s against 0.9 s, and its predict 1.8 s against 1.5 s. Those are medians of six on a crowded machine, and include all the round's changes.
By its reading, zoom levels still go with their run, and those of an expired image at the sweep. It undid a change that gave the test of reading back 1,000 faults, which was less strict.

A third review checked the test of reading back, whose planted bug now also skips the hedged put. It is as strict: its seed, its 250 faults and its assertions are the old ones.
With the hedge skipped and the reading back left in, those faults broke no promise, so what the test catches is still the missing read.
