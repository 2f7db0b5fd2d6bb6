# A snapshot from the last moments before a crash cannot be told from the disk itself

Scripts: none, since it was found by reasoning about [the proof that a disk is current](old-osd-disk-loses-data.md). State: open.

**How it showed.** It has not been seen on a running site. A disk is snapshotted, its server acknowledges more, and its launcher is killed or loses its
power before a witness has heard a later count. If that snapshot is put back, it passes as current. What was acknowledged in between is lost if a second
machine lacks it too, and those two agree on the past before the third is heard.

**Cause.** Counts are samples. Launchers hear each other once a second, so the gap is about two seconds before a crash. An OSD's witness is the quorum of
monitors, so its gap also includes any time before its end in which they had no quorum. A lone etcd member or monitor has no witness at all.

**Fix.** None. A launcher counts before its server starts and after an orderly stop, which closes the gap at both of those ends. Stopping an OSD whenever the
monitors have no quorum would shorten its gap, but would stop reads too. For etcd and the monitors, the launchers could read each disk's position in its log
and let the most advanced start first. That has not been tried, and would not help an OSD. An operator who knows that a disk was rolled back should empty it.

**Test.** `tests/site/test_disks.py::test_a_snapshot_from_after_the_last_count_is_old`, which is expected to fail.

**Cost.** None.
