# Objects vanished when all three monitors were rolled back together

Scripts: none. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** After a snapshot of three monitors, two of five OSDs were stopped in turn, Ceph rebuilt their copies, and 200 objects were written. The monitors were rolled back, and those two OSDs started 30 s before the rest.
`site status` then succeeded, and the store listed 60 of the 200. When all started at once, only one OSD stayed up. With three OSDs and two forgotten maps, all objects were still listed.

**Cause.** Several monitors were taken to be each other's witnesses, which they are not if all go back. So OSDs checked only a lone monitor's memory, and otherwise served under maps that had forked.

**Fix.** OSDs check that any monitors have the count which they confirmed, and otherwise do not start. Several monitors are blamed only if both of the count's keys are old, since one of them might pass on an earlier request late.
A new OSD now forgets at once what was confirmed of the disk that it replaces. Otherwise, if it was stopped before its first count, it blamed the monitors at every later start.

**Test.** `tests/site/test_ceph_disks.py::test_osds_do_not_serve_under_three_monitors_that_were_rolled_back_together` and `test_one_late_count_does_not_make_several_monitors_look_rolled_back`.
`test_a_new_osd_that_loses_power_at_once_does_not_blame_the_monitors` has gained several monitors, and a power cut before the first count.
In the trial above, all five OSDs now refuse to start, and say why.

**Cost.** With several monitors, each OSD now makes as many requests as with a lone one: two more reads and one more write in each period. That was not timed.

**A count that is sent again.** A running OSD did not notice if the monitors were all rolled back within the ten seconds for which it repeats a count, since one new key of two excused them.
The count now has three keys, and the middle value decides, so one request can neither hide a rollback nor feign one. That costs one more write and two more reads in each period.
`test_a_count_that_is_sent_again_cannot_hide_the_monitors_rollback` tries each request, with one monitor and with three.

**The limit.** An OSD that has been stopped since the snapshot starts, because its disk and the monitors' are just as they were then. The OSDs that remember more refuse to start and keep their data, and `site status` fails.

**Review.** An independent review read the rule of three keys and its tests, which keep all their earlier cases. It found no fault, and rolled back no real monitors.
