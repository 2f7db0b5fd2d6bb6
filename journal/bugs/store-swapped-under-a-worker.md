# A run completed with its tiles in an old copy of the store

Scripts: none. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** The audit of this round dropped a working node's mount, with an old copy beneath it. In the seconds before the
node noticed, three runs had tiles or gains named that only the copy held.

**Cause.** Workers have no catalog, so they could not compare the store's mark, and they read their writes back from the same
copy. A first fix told them of the latest mark every 5 s. A copy that had that mark still passed, and the check was skipped for a folder
that called itself remote.

**Fix.** Workers no longer know of marks. When one reports a checkpoint, a tile, or a unit's chunks, the coordinator names a new mark,
and then looks for every one of those objects in its own store. If one is missing, the facet or the unit is done again. This holds for any store that
is reached by a path, and also if the folder is rolled back where it is. [The other page](old-copy-of-the-store-takes-data.md) shows why the coordinator's store is the right one.

**Test.** `tests/simulation/test_old_store.py::test_a_write_beneath_a_dropped_mount_is_done_again`. It replaces
`tests/workers/test_old_store.py`, and a test of the calls every 5 s, which reached into the mechanism that has gone. Its copy lacks nothing but
the worker's own write, which is the case that was expected to fail there.

**Cost.** On a folder, the coordinator reads one byte of each object that a worker writes, and the index of each predicted unit. Each report
waits for a mark, which those that arrive together share. Ceph and S3 pay nothing.

**Review.** An independent review ran the audit's case again, in which four runs completed and could be read. It saw all four cases of the new test fail without the fix.
That test is stricter than those that it replaces: its copy has every mark, its store calls itself remote, and it covers each kind of pass.

**A planted bug that the fix defeated.** The coordinator now refused the late tiles of `test_a_seeded_bug_is_caught[publish-before-durable]`, so the run never completed.
That planted bug now also keeps the coordinator from looking for tiles. The finding that the checker must make is unchanged.
An independent review found that as strict: the checker must still notice a complete run without its tiles, and the simulation still catches the bug.
[The audit](../earlier-audits.md) agrees, by reading: only keys of tiles are spared, and only while that bug is planted, and the test's seed, workload and demand are unchanged.
