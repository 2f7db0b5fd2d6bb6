# A store that hung for hours failed a run

Scripts: `cluster/hung-store-fails-a-run`. State: fixed.

**How it showed.** A folder store hung, as a hard NFS mount does. After 3.5 hours a predict failed with "Its gridder dies, perhaps for lack of memory".

**Cause.** Each call that waited for the store passed its deadline, its worker was retired, and that counted as a death against the unit.

**Fix.** The deadlines of calls stand still while most nodes report that they cannot reach the store, or while the catalog is too far out of reach to tell. Pings keep their own limits, so a dead worker is still found.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_store_that_hangs_costs_neither_a_run_nor_a_worker`

**Cost.** A call that is lost during such an outage is noticed only after it.
