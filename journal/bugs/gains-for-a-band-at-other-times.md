# Gains of two observations were applied to one's band at the other's times

Scripts: `gains-refused-for-the-same-files-joined`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** A `selfcal` of one night at 1.0 to 1.1 GHz and another at 1.3 to 1.4 GHz gave gains that `invert --gains` accepted for the first night at 1.3 to 1.4 GHz. Nothing had been solved on there, so a chain's fast terms were extrapolated.

**Cause.** Times and channels were each checked by themselves.

**Fix.** If a solve's observations differ in both, its setup notes which channels it had in which intervals, and any other pair is refused. For an earlier version's gains that comes from their observations.

**Test.** `tests/science/test_gain_coverage.py`

**Cost.** A solve's setup has the new field `coverage`.

**What is left.** An earlier version's gains cannot be checked so once one of their observations has been deleted. An H5parm has a value for every time and frequency, and no note of this.
One observation whose windows were recorded at different times counts as having them all throughout.

**Review.** An independent tester found that the same files were refused when they were joined as one observation. Such a one is now judged window by window, by the times of its chunks.
