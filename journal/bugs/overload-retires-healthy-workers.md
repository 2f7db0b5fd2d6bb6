# An overloaded coordinator retired healthy workers

Scripts: none. State: fixed.

Found by: a rehearsal of the true run.

**How it showed.** With 16,000 stand-in gridders, all 64 facets were lost near the end of a pass.

**Cause.** The replies to pings waited behind thousands of others, and that wait was held against the workers.

**Fix.** [Pings go ahead of all other work](../pacing.md).

**Test.** `tests/coordinator/test_large_cluster.py::test_an_overloaded_coordinator_retires_no_healthy_worker`
