# A store that hung for hours failed a run

Scripts: `cluster/hung-store-fails-a-run`. State: partly fixed.

**How it showed.** A folder store hung, as a hard NFS mount does. After 3.5 hours a predict failed with "Its gridder dies, perhaps for lack of memory".

**Cause.** Each call that waited for the store passed its deadline, its worker was retired, and that counted as a death against the unit.

**Fix.** The deadlines of calls stand still while most nodes report that they cannot reach the store, or while the catalog is too far out of reach to tell. Pings keep their own limits, so a dead worker is still found.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_store_that_hangs_costs_neither_a_run_nor_a_worker`

**Cost.** A call that is lost during such an outage is noticed only after it.

**Review.** An independent review confirmed that no unit is convicted while the catalog is out too (`tests/simulation/test_second_opinions.py::test_no_unit_is_convicted_while_the_catalog_is_out_too`).
A folder that hangs for hours on some objects only, while the nodes' checks pass, still fails the run, because the coordinator cannot tell a read that hangs from a unit that does.
`test_a_store_that_hangs_on_some_objects_fails_no_run`, in the same file, is expected to fail.
