# Two listed sources could need a terabyte

Scripts: `two-listed-sources-need-a-huge-image`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** A predict of 1,056 samples was refused for want of memory.

**Cause.** Every list was drawn on an image.

**Fix.** [A direct sum](../direct-sums.md).

**Test.** `tests/test_ordinary_files.py`, `tests/transform/test_direct.py`

**Cost.** A stored model has the new field `listed`.
