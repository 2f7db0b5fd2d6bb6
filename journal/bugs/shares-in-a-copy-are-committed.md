# A step was committed with outliers' shares that only a stale mount had

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A node had an old copy of the store's folder for 10 s, during a read that stored shares. The step was committed, and the next delta waited for ever for objects that the store had never had.

**Cause.** The coordinator confirmed what facets wrote, and what gridders wrote in a predict or a regrouping. The names of shares reach the facets as bytes among a unit's sums, so nothing confirmed them. A cube's scratch went the same way.

**Fix.** A gridder records every key that a unit writes, whatever the operation, and the coordinator confirms them before any facet is offered that unit. A new coordinator does not adopt a logged unit that has written to a folder, since it may never have been confirmed.

**Test.** `tests/simulation/test_old_store.py::test_a_write_beneath_a_dropped_mount_is_done_again[gridded]`

**Cost.** On a folder, a mark for each such unit, which concurrent units share, and a look at each object. Nothing on Ceph or S3.
