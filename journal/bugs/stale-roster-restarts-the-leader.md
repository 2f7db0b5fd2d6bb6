# A node that came back with no cores replaced its raylet every 100 s

Scripts: `cluster/stale-roster-restarts-the-leader`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** On a leader each replacement ended the coordinator, so a long round of minor cycles never finished.

**Cause.** The node waited for the workers of its earlier roster, which nobody rewrites for a node with no cores.

**Fix.** Such a node ignores its roster.

**Test.** `tests/simulation/test_waiting.py::test_a_node_with_no_cores_awaits_no_workers_of_its_earlier_life`

**Cost.** None.
