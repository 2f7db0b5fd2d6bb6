# With no cluster up, a user's token was ignored, and she deleted another's observation

Scripts: `older-than-ignores-the-token`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** On a home that two people shared, `delete --older-than --with-observations` with ann's token acted as the cluster once `up` had stopped. It deleted the other owner's observation, and kept hers.

**Cause.** A command that serves the API for itself made a new token of the cluster, and used that whatever `SKYFACET_TOKEN` held.

**Fix.** It uses a user's token if one is set, as it does when a cluster is up.

**Test.** `tests/cli/test_a_group.py::test_a_users_token_holds_while_no_cluster_is_up`

**Cost.** None.
