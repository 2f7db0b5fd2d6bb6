# A branch with no cycles erased a line if 30df955 had completed its parent

Scripts: `branch-of-an-older-run-erases-a-line`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A maser of 1.88 Jy had 0.01 Jy/beam in the branch's image, with no warning.

**Cause.** A branch trusted any complete parent that had rejected outliers to have searched them for sky first. 30df955 had no such search.

**Fix.** Only a parent whose workflow has `is_strict` is trusted.

**Test.** `tests/science/test_no_harm.py::test_a_branch_trusts_only_a_parent_that_looked_for_sky_among_outliers`.

**Cost.** Such a branch reads the data once more.
