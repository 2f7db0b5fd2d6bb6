# Losing one rack destroyed accepted data

Scripts: none. State: fixed.

Found by: asking Ceph's `crushtool` where the launcher's map would put the objects of 500 machines.

**How it showed.** Losing 20 machines at once lost every copy of some data in 59% of random draws, and losing 40 always did.

**Cause.** Every machine lay directly under the root of Ceph's map, and the site's file could not name racks.

**Fix.** The file has `[racks]`. A rack holds at most one copy or part of an object, and fewer than half of the members and of the monitors. See [racks](../racks.md).

**Test.** `tests/site/test_racks.py`, `tests/faults/test_campaigns.py::test_a_site_gains_racks_and_then_loses_one`, and `python -m tests.faults.racks`.

**Cost.** A site of over 20 machines must name its racks. When an existing site gains them, its data move once.
