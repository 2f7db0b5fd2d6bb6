# After a drain, a command's own cluster never ran its job

Scripts: `drained-node-hangs-a-commands-own-cluster`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Once `node0` of `skyfacet up` had been drained, a later job with no service stayed queued for ever, and did not say why.

**Cause.** A drain outlasts restarts. The command's cluster had fewer nodes than the earlier one, so the guard against draining every node had not applied.

**Fix.** A cluster that a command starts for its job ends the first node's drain, if every one of its nodes is drained.

**Test.** `tests/node/test_local.py::test_a_cluster_for_a_job_works_although_its_only_node_was_left_drained`

**Cost.** That node is no longer drained at the next `skyfacet up`.
