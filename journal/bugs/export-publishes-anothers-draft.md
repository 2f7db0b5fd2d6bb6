# A large export gave its name to another export's draft

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A suspended export's folder was deleted, and the same export was begun again. The first was then resumed. It exited with 0, and its file had 5% of the bytes.

**Cause.** A resumable draft has one path for all attempts. It was known to be ours only at the start, and was synced and renamed by that path.

**Fix.** `atomic_file` syncs the open file, moves the draft to a folder of its own, and publishes it only if it is that very inode. It deletes a failed draft only if that is its own.

Three other renames by path had the same flaw. `--copy-to` now draws a name for its draft, and removes the shared folder only while its lock is still there. `atomic_output` checks that its folder is the one that it made, since Zarr would make a deleted one again with half of the chunks. `write_private` draws a name too, where two writers of a key could publish each other's empty file.

**Test.** `tests/formats/test_shared_file.py::test_an_export_whose_draft_was_deleted_leaves_the_next_ones_alone` and the two after it, and `tests/formats/test_ms_corrected_copy.py::test_a_copy_whose_draft_was_deleted_does_not_publish_or_delete_the_next_ones`.

**Cost.** One more rename. A crash between the two loses the draft, and not the file that it would replace.

**Not chosen.** Linking the open file to its name takes one step, but some users' disks have no hard links.

**What is left.** Casacore ends its process if a table's folder is deleted under it. Nothing is published then.
