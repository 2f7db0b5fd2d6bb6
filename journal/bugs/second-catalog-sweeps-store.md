# A new catalog adopted another's store, and its sweep deleted a complete run there

Scripts: `state/second-catalog-sweeps-store`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A trial cluster on the production store ended a run with an id that both had used, and deleted the first one's tiles.

**Cause.** `establish_store` never looked for an identity that was there already.

**Fix.** It looks before and after it writes its own, in a listing and under a fixed key. One catalog's attempts share a prefix, so nodes that start together, or again after a crash, do not shut each other out.

**Test.** `tests/state/test_identity.py::test_a_new_catalog_does_not_adopt_anothers_store`

**Cost.** A cluster that has lost its catalog with no backup needs an empty store. The catalog gains the key `store/founder`.
