# After a crash, a run's own orphans took its room

Scripts: none. State: partly fixed. Some objects of runs that make planes remain.

Found by: an independent review of commit 8cf52825, and by `tests.simulation.room`.

**How it showed.** An invert of 67 MB had 87 MB of room, and was killed while it wrote its tiles. It then waited for the store for ever. So did a predict whose receipts were being withheld.

**Cause.** Work that is done again is written under new keys, and the old objects were swept only when the run ended.

**Fix.** Before a pass begins in a store that has less free than is kept, the coordinator deletes the run's tiles, checkpoints and predicted chunks that nothing names, and its scratch if none has been saved.
It lists them, commits a count that voids every earlier pass, and only then looks for their names. So it may freeze at any point without harm.
A pass that has lost a worker or a leader, and has then found no room for 15 s, ends so that this can happen. The first version missed the case in which it was the manifest that found none.
The real invert then still waited, because a folder kept the killed writers' temporary files for an hour. A put that finds no room now deletes those that have been idle for 30 s.

**Test.** `tests/simulation/test_room.py::test_a_runs_orphans_are_freed_when_it_needs_their_room`, and `tests/store/test_directory_store.py::test_a_full_store_soon_deletes_the_files_of_killed_writers`. In the campaigns of the former, the judge checks every deletion against the records.

**Cost.** A pass that is ended in this way goes back to its checkpoints, even if it was another program that filled the disk. Until its orphans are freed, a run may store more than was kept for it, and others may wait.

**What is left.** Half-written planes stay, because a plane's saved work may name them and no record names that. Scratch stays once a checkpoint names some of it, because only its operation can read that list.
`test_scratch_that_is_written_twice_after_a_checkpoint_is_freed` is expected to fail.
