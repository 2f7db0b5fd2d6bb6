# A store that hung for hours failed a run

Scripts: `cluster/hung-store-fails-a-run`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A folder store hung, as a hard NFS mount does. After 3.5 hours a predict failed with "Its gridder dies, perhaps for lack of memory".
An independent review found the same with a folder that hung on some objects only, while the nodes' checks of it passed.

**Cause.** Each call that waited for the store passed its deadline, its worker was retired, and that counted as a death against the unit.

**Fix.** The deadlines of calls stand still while most nodes report that they cannot reach the store, or while the catalog is too far out of reach to tell. Pings keep their own limits, so a dead worker is still found.
A worker also knows how long its oldest call to the store has lasted, and is asked that when it misses a deadline. If it is 5 s or more, the worker is still replaced and its work goes to another node,
but that counts against no unit, facet or run. It counts against the node if the work then succeeds elsewhere. A unit that hangs by itself still fails its run.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_store_that_hangs_costs_neither_a_run_nor_a_worker`. In `tests/simulation/test_second_opinions.py`: `test_no_unit_is_convicted_while_the_catalog_is_out_too`,
`test_a_store_that_hangs_on_some_objects_fails_no_run`, `test_a_store_that_hangs_for_some_work_or_some_node_fails_no_run` and `test_a_unit_that_hangs_by_itself_still_fails_its_run`.

**Cost.** A call that is lost during an outage is noticed only after it. A run waits for as long as one of its objects hangs, and has a worker replaced at each deadline meanwhile.
Workers have one more method, so upgrade all nodes together.

**Review.** An independent review read every call that the workers' control threads serve, and found none that uses the store. Probes have threads of their own.
