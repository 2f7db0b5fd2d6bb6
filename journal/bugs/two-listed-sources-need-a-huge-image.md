# Two listed sources could need a terabyte

Scripts: `two-listed-sources-need-a-huge-image`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** A predict of 1,056 samples was refused for want of memory.

**Cause.** Every list was drawn on an image.

**Fix.** [A direct sum](../direct-sums.md).

**Test.** `tests/test_ordinary_files.py`, `tests/transform/test_direct.py`

**Cost.** A stored model has the new field `listed`.

**Review.** An independent review predicted two points 0.3 radians apart with `--centre`, and found an error of 1.7e-7. The residual of a solve against them, written by `--copy-to`, was 6e-8 Jy. Only the client had checked a Gaussian's width, and a negative width passed. The service now checks by the same function (`test_a_listed_gaussian_that_is_too_wide_for_a_direct_sum_is_refused`).
