# etcd answered a commit of comparisons alone from stale state

Scripts: none. State: fixed.

Found by: an independent review, by reading. Nothing in Skyfacet made such a commit.

**How it showed.** With two of three members paused, the third still confirmed that a key had a version. A commit usually begins with a read, which hides that, but a tentative one does not.

**Cause.** etcd waits for its leader only if a transaction writes, or has a read that is not marked serialisable. One with no requests has neither.

**Fix.** Such a commit now carries a read. Refusing it in `check_commit` was the other way. But the catalog's contract and its tests allow it, and a caller whose list of changes happened to be empty would then have failed.

**Test.** `tests/catalog/test_etcd_catalog.py::test_a_member_that_is_cut_off_confirms_no_comparison`.
