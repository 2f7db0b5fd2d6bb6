# Facets were moved and put back for ever on unequal nodes

Scripts: `cluster/mixed-nodes-move-facets-for-ever`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With no fault, a predict stood at 0% after 410 s.

**Cause.** Rebalancing weighed the nodes without the leader's, and admission with it, so they disagreed about which were large.

**Fix.** Rebalancing asks with the same workers, and avoids the same ones, as admission.

**Test.** `tests/scheduler/test_schedules.py::TestWaitingEnds::test_facets_are_not_moved_if_admission_would_put_them_back`

**Cost.** None.
