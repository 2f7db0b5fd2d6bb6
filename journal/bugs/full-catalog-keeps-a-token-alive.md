# A user could not revoke a token while the catalog was nearly full

Scripts: none. State: fixed.

Found by: an independent test of the operator's tools, at commit 81e25314.

**How it showed.** With etcd over 7/8 of its quota, a user's revocation got 429, while the token could still delete her data. The same held once her allowance of writes was spent, which the token's holder can bring about.

**Cause.** Only commits that delete a key were let into a nearly full catalog, and a revocation rewrites the user's record.

**Fix.** A revocation is exempt from both limits. It commits only if the token exists, and issuing is still limited, so repeats cannot fill the catalog.

**Test.** `tests/service/test_allowances.py::test_a_user_who_may_write_nothing_else_can_revoke_a_token`.

**Cost.** None.
