# Skyfacet's own H5parm of one night corrected the next

Scripts: `h5parm-reaches-the-next-night`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** In a set of two consecutive nights, with the first night's gains, a point of 1 Jy had 0.682.

**Cause.** Every H5parm reached a whole day, which is just where the next night lies.

**Fix.** Our own file notes its intervals, and holds within them and for 12 hours from a solution. Other times are refused if they are selected. Earlier files of ours have the same reach, with intervals as long as their usual step.
Holding only within the intervals was rejected, since an H5parm is the way to take a calibrator's gains to its target. Other programs' files keep their day, as the guide promises.

**Test.** `tests/formats/test_h5parm.py::test_our_own_gains_do_not_reach_the_next_night`

**Cost.** Our gains of a calibrator no longer reach data that are 12 to 24 hours away, unless they have one solution in time or [the track is unbroken](h5parm-is-refused-on-a-long-track.md). An earlier file whose first or last interval is longer than a day must be exported again.
