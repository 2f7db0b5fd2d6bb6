# A monitor that was dropped could not be added again until its folder was deleted

Scripts: `dropped-monitor-cannot-come-back`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** One of three monitors was dropped as docs/storage.md says, and was later named in the site's file again. Its daemon started and ended in a loop,
and nothing said why. Nothing was lost.

**Cause.** The launcher always started from a current disk. Ceph ends a monitor that has been in a quorum and is no longer in the map.

**Fix.** When the daemon has ended, the launcher asks the quorum for its map. If that lacks this monitor, the disk is set aside and the monitor joins as an empty one does.
A disk that has never held the cluster's history is kept, so that a new monitor which cannot start does not set aside one folder after another.

**Test.** `tests/site/test_growth.py::test_a_monitor_that_was_dropped_joins_again_with_its_folder`

**Cost.** A monitor whose daemon has crashed starts again up to 3 s later if the others have no quorum. One that is removed while its `serve` runs now joins again, as docs/storage.md warns.
