# An OSD that the monitors did not know deleted its own sound disk

Scripts: `old-lone-monitor-wipes-newer-osds`, `new-monitors-wipe-the-osds`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** A lone monitor's disk was rolled back to before three of six OSDs were added. Those three set their disks aside and deleted them within 45 s, so 9 of 160 placement groups were lost even after the newer monitor was put back. All OSDs did the same when the monitor was founded anew with the same keys.

**Cause.** An OSD that was not in the map was taken to have been removed. A monitor with no count at all for an OSD also passed for one that had forgotten nothing.

**Fix.** Monitors keep a removed OSD's count for good. So an OSD gives its disk up only if they have one, and with a lone monitor only if that is the count which it confirmed. Otherwise it does not start, says why, and touches nothing, even with `--trust-disk`. A missing count is now the lowest count.

**Test.** `tests/site/test_ceph_disks.py::test_an_osd_gives_its_disk_up_only_to_monitors_that_remember_it`.

**Cost.** An OSD that was removed before it ever ran this version needs its folder deleted by hand. After a lone monitor has been rebuilt from its OSDs, they need `--trust-disk` once.

On real daemons, all six disks of the first script were then left alone, and all 160 groups were clean once the newer monitor was back. The script itself then aborted, in a connection that it had kept across the rollback.
In the second, the disks were left alone and `prepare` refused, which that script does not expect.

`test_a_new_osd_that_loses_power_at_once_does_not_blame_the_monitors` began with a removed OSD of which its pretended monitor had no count, as no real one would. It now has that count. Its assertions are the same.
