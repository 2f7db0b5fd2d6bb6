# Workers refused for ever to call one that a new coordinator had adopted

Scripts: `cluster/adopted-worker-is-shunned-for-ever`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After the faults had stopped, every predict waited for the network.

**Cause.** A coordinator had told the workers to give one up, and died before the roster said so. They never forgot that.

**Fix.** A coordinator's first call replaces a worker's list of those that are given up.

**Test.** `tests/simulation/test_waiting.py::test_a_new_coordinator_may_adopt_a_worker_that_its_peers_had_given_up`

**Cost.** None.
