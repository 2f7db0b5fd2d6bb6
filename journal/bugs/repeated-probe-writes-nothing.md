# A node that had passed one probe of the store passed all later ones without writing

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** An independent review filled a folder store after one probe, and the next probe still passed. In a simulated cluster with a full store,
the node that had not been probed before was set aside, because it "cannot use the store, though others can".

**Cause.** Each node put the same bytes under the same key, and a put of what is there already writes nothing. The simulated sickness refused a put before that, and so hid it.

**Fix.** Every probe has a new key, and is deleted. The leader deletes those that it has seen twice, an hour apart, which a large probe of a dead worker needed anyway.

**Test.** `tests/state/test_probes.py::test_a_probe_that_has_passed_before_must_write_again` and `test_a_probe_that_was_left_behind_is_collected_at_the_second_look`;
`tests/simulation/test_second_opinions.py::test_a_full_store_gets_no_node_set_aside`.

**Cost.** One delete for each probe, and one listing of `probes/` an hour.

`python -m tests.simulation --by-kind room` now leaves the store nearly full for long spells. With seed 5, 3,000 faults, of which 79 were such spells, broke no promise.
