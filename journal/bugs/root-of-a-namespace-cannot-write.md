# Root of a user namespace could not write to another user's open folder

Scripts: `root-of-a-namespace-cannot-write`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** `copy --to FOLDER` in a rootless container failed with "Invalid argument". It came with daa43f2.

**Cause.** Root gives its objects to the folder's owner, which fails with another error if that user is not mapped.

**Fix.** Any failure to give a file away is passed over.

**Test.** `tests/store/test_directory_store.py::test_root_of_a_namespace_writes_though_it_cannot_give_files_away`

**Cost.** None.
