# With every link slow, a run destroyed its own work

Scripts: `python -m tests.faults.slow_site`. State: partly fixed.

Found by: an independent tester, on 38 machines.

**How it showed.** With every link at 200 Mbit/s an invert streamed 78%, and then lost ten healthy facet workers and was suspended five times. With no fault at all, facets were moved six times off sound machines.
In namespaces at 20 Mbit/s, the release moved facets six times, sent 4.7 times the usual bytes, and had saved nothing after five minutes.

**Cause.** Nothing lowered the load, the timing of links and of OSDs added to it, and several rules judged one node by a fixed time. [The retirements were then held against the run](a-run-is-blamed-for-retirements.md).

**Fix.** [The design](../slow-links-everywhere.md) has each rule, the measurements, what was tried in vain, the costs and what is left.

**What remains.** At 20 Mbit/s runs complete and lose no worker, but send twice their usual bytes, and an ingest had not ended in three times what its links need. A facet that saves or finishes very slowly still loses its worker, which an expected failure in `test_stuck_nodes.py` shows. The namespaces never showed a retired worker, even in the release, so the two changes aimed at those rest on reading the code.

**Test.** `tests/simulation/test_stuck_nodes.py`, `tests/scheduler/test_overload.py`, `tests/scheduler/test_stragglers.py`, `tests/store/test_pacing.py` and `tests/workers/test_peers.py`.
