# After a crash, a run's own orphans took its room

Scripts: none. State: fixed, but for [late writes](late-writes-pass-a-runs-room.md).

Found by: an independent review of commit 8cf52825, and by `tests.simulation.room`.

**How it showed.** An invert of 67 MB had 87 MB of room, and was killed while it wrote its tiles. It then waited for the store for ever. So did a predict whose receipts were being withheld.

**Cause.** Work that is done again is written under new keys, and the old objects were swept only when the run ended.

**Fix.** Before a pass begins in a store that has less free than is kept, the coordinator deletes the run's objects that nothing names.
It lists them, commits a count that voids every earlier pass, and only then looks for their names. So it may freeze at any point without harm.
A pass looks at its room before it repeats any work, when it is adopted, and when a write fails. If it has lacked room for 15 s, and has objects that it has no use for, it ends so that this can happen.
The first version missed the case in which it was the manifest that found none.
The real invert then still waited, because a folder kept the killed writers' temporary files for an hour. A put that finds no room now deletes those that have been idle for 30 s.

That version also left planes, densities, gains, and any scratch once a checkpoint named some. Pieces are now looked up in the scatter's checkpoints and pages.
A plane's saved receipt names objects that no record does, so it is now void once the run's orphans have been freed.

**Test.** `tests/simulation/test_room.py::test_no_run_stores_more_than_was_kept_for_it` kills the writers of every kind of run in a store with nothing to spare, and checks every put. Also `test_scratch_that_is_written_twice_after_a_checkpoint_is_freed`, `tests/simulation/test_room.py::test_a_runs_orphans_are_freed_when_it_needs_their_room`, and `tests/store/test_directory_store.py::test_a_full_store_soon_deletes_the_files_of_killed_writers`. In the campaigns of the former, the judge checks every deletion against the records.

**Cost.** A pass that is ended in this way goes back to its checkpoints, even if it was another program that filled the disk. Its unfinished planes begin again.
A new pass forgets the failures of the last. So after five such endings with no progress, only a refused write ends a pass, or work that always fails might never fail its run.
