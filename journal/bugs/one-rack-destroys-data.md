# Losing one rack destroyed accepted data

Scripts: none. State: fixed.

Found by: asking Ceph's `crushtool` where the launcher's map would put the objects of 500 machines.

**How it showed.** Losing 20 machines at once lost every copy of some data in 59% of random draws, and losing 40 always did.

**Cause.** Every machine lay directly under the root of Ceph's map, and the site's file could not name racks.

**Fix.** The file has `[racks]`. A rack holds at most one copy or part of an object, and fewer than half of the members and of the monitors. See [racks](../racks.md).

**Test.** `tests/site/test_racks.py`, `tests/faults/test_campaigns.py::test_a_site_gains_racks_and_then_loses_one`, and `python -m tests.faults.racks`.

**Cost.** A site of over 20 machines must name its racks. When an existing site gains them, its data move once.

**Review.** An independent review founded a site of four racks from the guides, and killed its largest rack under writers, which went on within 6 s.
`crushtool` kept every copy in a rack of its own in ten layouts, as uneven as 20, 1, 1 and 1 machines. But a writer needs a group that avoids the lost rack.
With 4+2 on one rack of 20 and six of 2, none of 512 groups avoids the large one, so writes would wait until Ceph had rebuilt one. The guide now says so.
A site of two racks was told to put fewer than half of its members in each, which cannot be done. It is now told to use more racks, or one.
