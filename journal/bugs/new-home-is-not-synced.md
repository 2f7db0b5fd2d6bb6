# A new home was not synced before chunks in it were acknowledged

Scripts: `promises/new-home-is-not-synced`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** strace showed that the folder above a new `SKYFACET_HOME` was never synced.

**Cause.** The store synced only above the folders that it had made itself, and the command had made the home.

**Fix.** Creating a store syncs every folder above it on the same disk that the user can write.

**Test.** `tests/store/test_directory_store.py::test_a_new_store_syncs_the_folders_that_were_made_just_before_it`

**Cost.** None.
