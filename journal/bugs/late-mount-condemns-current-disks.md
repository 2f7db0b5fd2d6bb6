# A disk that was mounted after `serve` had started was marked as old for good

Scripts: `late-mount-condemns-current-disks`, `late-mount-condemns-osds`, `late-mount-strands-a-voter`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** After a power cut, two machines of three started `serve` before their disks were mounted. All three disks were current, but there was never a quorum again.

**Cause.** A launcher read its record once. It then wrote its verdict on the empty mount point over the real disk's record, and with that lost what the disk had heard of the others.

**Fix.** A launcher that has no record of its own takes up one that appears, and judges that disk by the usual proof.

**Test.** `tests/site/test_disks.py::test_a_disk_that_is_mounted_after_its_launcher_has_started_is_judged_afresh`

**Cost.** None.

**Review.** An independent tester found that an OSD's launcher does not wait, but makes a new OSD in the empty mount point, and then wrote that one's record over the real disk's. A launcher that finds another disk's record now writes nothing and stops, and the next judges that disk: `::test_a_launcher_writes_nothing_on_a_disk_that_is_mounted_over_its_own`.

A further review found that the launchers of etcd and of monitors then tried again for ever. They now end too, and `serve` starts new ones.
