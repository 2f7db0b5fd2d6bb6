# One node that could not write stopped every run

Scripts: `cluster/one-node-cannot-write`. State: partly fixed.

**How it showed.** The store was read-only on one node of three. An invert waited for "the store" for as long as that node was up, and `skyfacet nodes` showed nothing.

**Cause.** A node's own check of the store only reads, and a failed write was repeated on the same worker for ever, as in an outage.

**Fix.** When a node finds the store unavailable, the coordinator has it write a probe and read it back, and has another node do the same.
After four rounds in which only the first fails, it is set aside and its facets move. A store that is full or down fails on both, so nothing moves and no work is lost.
The leader is probed too when a step is slow to end, and gives way if it is set aside.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_sick_node_fails_no_run_and_is_set_aside` and `test_a_node_that_cannot_write_can_be_drained`

**Cost.** Each node that has been probed leaves one object of 256 KiB under `probes/`. The sick node's facets lose their work since the last checkpoint.

**Review.** An independent review found that a node which spoils only objects larger than the probe still stopped runs, whether it led or not. The probe is now as large as the spoilt object, up to 64 MiB,
and the larger one is deleted at once (`tests/simulation/test_second_opinions.py::test_a_node_that_spoils_only_large_writes_stops_no_run`).
A node that spoils only objects of more than 64 MiB would still have to be stopped by hand.

**Still open.** A node that spoils only objects of more than 64 MiB passes its probe, so it is not set aside.
`tests/state/test_probes.py::test_a_probe_finds_a_node_that_spoils_only_objects_of_this_size[65]` shows it, and is expected to fail.
