# A home or scratch folder lost the user's own files

Scripts: `home-or-scratch-destroys-a-users-files`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `node --scratch FOLDER` deleted the user's `FOLDER/run`. There and in `SKYFACET_HOME`, all but 400 of the files under `logs` were deleted, and a log of 9.6 MB was cut to 2 MB.

**Cause.** Whatever had a common name was taken for Skyfacet's own. So were the folders in a cache's `chunks`, and a home's `cluster.json` and `ports.json`.

**Fix.** Skyfacet removes only what it can have made. It trims the logs of its own processes, by name, and those in `logs/ray`. The folder that a node empties is now `skyfacet-run`. A cache counts and evicts only folders that hold its entries. A home in which one of the two files is another program's JSON is refused.

**Test.** `tests/node/test_users_files.py` and `tests/store/test_cache.py::test_a_users_own_files_are_never_evicted`. The tests of trimming now name their logs, and check the same.

**Cost.** After an upgrade, the earlier `run` in a node's scratch folder stays until its operator removes it.
