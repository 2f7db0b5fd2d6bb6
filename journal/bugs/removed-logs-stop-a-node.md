# Deleting a node's logs made every new process of Ray abort

Scripts: `cluster/removed-logs-stop-a-node`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Coordinators aborted one after another until the nodes were restarted.

**Cause.** Nothing made the folder `logs/ray` again.

**Fix.** The supervisor makes it at every turn.

**Test.** `tests/simulation/test_waiting.py::test_a_node_makes_its_folder_of_logs_again`

**Cost.** None.
