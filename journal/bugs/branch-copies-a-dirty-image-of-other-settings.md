# A branch gave its parent's dirty image, although its settings differed

Scripts: `branch-copies-a-dirty-image-of-other-settings`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** A branch with `--outliers 0` had 0.03 Jy/beam at a maser in its dirty image, where the truth was 3.79.

**Cause.** A branch copied its parent's PSF and dirty images whenever the weighting and the sub-bands agreed.

**Fix.** It also needs an accuracy that is no finer than its parent's. A dirty image needs the same threshold of outliers too, and one of thinned data the same sample. Otherwise the branch makes its own.

**Test.** `tests/science/test_no_harm.py::test_a_branch_copies_only_images_that_it_would_make_alike`.

**Cost.** Such a branch reads the data once or twice more.
