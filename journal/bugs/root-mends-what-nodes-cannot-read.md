# Objects that root mended could not be read by the nodes

Scripts: `root-mends-what-nodes-cannot-read`. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** `skyfacet copy --from`, run as root on a folder store of another user's, said that all was whole. What it had written belonged to root, with mode 600, in folders of mode 700.

**Cause.** A new file or folder belonged to whoever wrote it.

**Fix.** What root makes in a folder store is given to the owner of its `.incoming/`, as SQLite does with a catalog's files. That covers every command, and a node that is started as root by mistake.

**Test.** `tests/store/test_directory_store.py::test_what_root_puts_in_a_users_store_belongs_to_that_user`.

**Cost.** One `stat` for each put by root.
