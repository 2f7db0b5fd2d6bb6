# An export to DP3's copy of a set flagged dumps that had gains

Scripts: `export-to-a-dp3-copy-flags-solved-dumps`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** DP3 had moved a set's times by 21 microseconds in copying it. An export of corrected data accepted the copy, and flagged 95% of it.

**Cause.** The check allowed times to differ by a millisecond, and the lookup of gains allowed nothing.

**Fix.** A time that is in no solution interval belongs to one that is within that same millisecond.

**Test.** `tests/formats/test_h5parm.py::test_times_that_a_copy_has_rounded_still_have_their_gains`

**Cost.** None.
