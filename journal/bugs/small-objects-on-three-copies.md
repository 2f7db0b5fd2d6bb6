# With four copies or more, small objects were acknowledged on three

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, by reading.

**How it showed.** With `redundancy = "4"` and one machine away, a small object was acknowledged on three disks, while a large one waited for its fourth.

**Cause.** Small objects, and the entries of large ones, are in the index. Its writers asked for three copies whatever the data had.

**Fix.** They ask for as many copies as survive the same number of losses as the data. `site prepare` gives the index one more, if the site has room.

**Test.** `tests/site/test_ceph_losses.py::test_a_small_object_is_acknowledged_on_as_many_copies_as_a_large_one`

**Cost.** None with three copies or a code of two spare parts. A site with more must run `site prepare` again, or some writes wait while a machine is away, and `site status` says so.
