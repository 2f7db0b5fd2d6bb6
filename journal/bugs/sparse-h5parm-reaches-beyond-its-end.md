# A sparse H5parm reached 12 days past its last solution

Scripts: `sparse-h5parm-reaches-beyond-its-end`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** Two solutions a month apart were applied 12 days after the later one, and a point of 1 Jy had 0.52. 61a1122a had refused that.

**Cause.** [The check of each time](h5parm-reaches-a-night-a-week-away.md) allowed half the usual step, beyond the ends of the axis as well as within it.

**Fix.** The step counts only between the first solution and the last. Beyond them the limit is a day again, as the guide had promised.

**Test.** `tests/formats/test_applying.py::test_sparse_gains_reach_only_a_day_beyond_their_ends`

**Cost.** None.
