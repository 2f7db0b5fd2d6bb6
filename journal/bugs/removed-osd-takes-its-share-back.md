# An OSD that restarted while it was being removed took its share of the data back

Scripts: `removed-osd-takes-its-share-back`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** An operator set an OSD's weight to 0, as the guide says, and its daemon then crashed. It came back with its full weight, and `site status` said that it could be stopped.

**Cause.** Every start gave an OSD its machine's weight, since an earlier disk that comes back has a weight of 0 too.

**Fix.** It takes the weight back only from another OSD of its machine that has some. At first any other OSD counted, and an independent review saw that a replaced one, which has no weight, then undid the removal.

**Test.** `tests/site/test_disks.py::test_an_osd_takes_its_share_back_only_from_another_disk`

**Cost.** To call off a removal, the operator must set the weight back.
