# One node that could not write stopped every run

Scripts: `cluster/one-node-cannot-write`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The store was read-only on one node of three. An invert waited for "the store" for as long as that node was up, and `skyfacet nodes` showed nothing.
An independent review then found that a node which spoilt only large objects passed a small probe, and still stopped runs.

**Cause.** A node's own check of the store only reads, and a failed write was repeated on the same worker for ever, as in an outage.

**Fix.** When a node finds the store unavailable, the coordinator has it write a probe and read it back, and has another node do the same.
After four rounds in which only the first fails, it is set aside and its facets move. A store that is full or down fails on both, so nothing moves and no work is lost.
If a node passes, and fails a write again within an hour, its probe is as large as that object, whether it was spoilt or refused. A large probe repeats one small buffer. Every probe is deleted at once.
The leader is probed too when a step is slow to end, and gives way if it is set aside.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_sick_node_fails_no_run_and_is_set_aside` and `test_a_node_that_cannot_write_can_be_drained`;
`tests/simulation/test_second_opinions.py::test_a_node_that_spoils_only_large_writes_stops_no_run` and `test_a_node_that_is_refused_only_large_writes_stops_no_run`;
`tests/state/test_probes.py::test_a_probe_finds_a_node_that_spoils_only_objects_of_this_size`.

**Cost.** A worker that dies during a probe leaves it under `probes/`, until the leader has seen it there twice, an hour apart.
While a node fails large writes, it and one other each write an object of that size, with 5 s between rounds. The sick node's facets lose their work since the last checkpoint.

**Review.** A test that planted this bug in 40 random episodes stopped catching it after an unrelated change. The system had not got worse.
In a traced episode the bug did stop runs, but their simulated owners cancelled them, as they do with a chance of 0.3% at each look. Only about one stuck run in fifty
outlasts the 1,500 s that make a violation, so the test had passed by its seed's luck. Owners now cancel and pause nothing once the faults have stopped,
and with that change alone the same case catches the bug in its first episode. So the case stays, and the check that runs end is stricter in every episode.
`tests/simulation/test_sick_nodes.py::test_without_probes_a_node_that_cannot_write_stops_a_run_for_ever` plants the same bug with no random fault, and must fail the same check.
A second review checked both. The old case is back with its limits, and the scripted one adds to it. Owners still cancel and pause as before while faults go on. The first review also found that [a second probe wrote nothing](repeated-probe-writes-nothing.md).
