# An H5parm was applied to another night of the same set

Scripts: `h5parm-reaches-a-night-a-week-away`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A set of two nights, a week apart, was corrected by the first night's gains. A point of 1 Jy had 0.68.

**Cause.** Only the range of a lot of rows was compared with the range of the solutions, and any overlap passed.

**Fix.** Each selected time must be within a day of a solution, or within half their usual step. Other times get weight 0. A review then narrowed that, [beyond the ends](sparse-h5parm-reaches-beyond-its-end.md) and [for our own files](h5parm-reaches-the-next-night.md).

**Test.** `tests/formats/test_applying.py::test_gains_do_not_reach_another_night_of_the_same_set`

**Cost.** The other night must be left out by `--time-range`. A range of dumps will not do, since it is not known while the file is being opened.
