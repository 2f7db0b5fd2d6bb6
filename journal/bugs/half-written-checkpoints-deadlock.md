# Half-written checkpoints took the room that their next attempts needed

Scripts: `second-look/half-written-checkpoints-deadlock`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** In a nearly full store, several workers each wrote a first copy and found no room for the second. The run stood still for ever.

**Cause.** `write_checkpoint` left the first copy behind, and orphans are swept only when a run ends.

**Fix.** `store.write_new` writes every copy under fresh keys, or deletes them all. Checkpoints, tiles and predicted chunks use it. A facet whose result is several objects deletes the earlier ones too.

**Test.** `tests/workers/test_resident.py::test_a_checkpoint_whose_second_copy_finds_no_room_leaves_nothing`

**Cost.** None.
