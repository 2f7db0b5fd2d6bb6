# Gains of two observations were applied to one's band at the other's times

Scripts: `gains-refused-for-the-same-files-joined`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** A `selfcal` of one night at 1.0 to 1.1 GHz and another at 1.3 to 1.4 GHz gave gains that `invert --gains` accepted for the first night at 1.3 to 1.4 GHz. Nothing had been solved on there, so a chain's fast terms were extrapolated.

**Cause.** Times and channels were each checked by themselves.

**Fix.** If a solve's observations differ in both, its setup notes which channels it had in which intervals, and any other pair is refused. For an earlier version's gains that comes from their observations.

**Test.** `tests/science/test_gain_coverage.py`

**Cost.** A solve's setup has the new field `coverage`.

**Two further fixes.** An H5parm now flags each band at the times when it was not solved on, for every reader (`tests/formats/test_h5parm.py::test_one_nights_band_is_flagged_at_the_other_nights_times`). And a solve notes each window of one observation from its own first sample to its last (`tests/service/test_inputs.py::test_gains_of_windows_that_were_recorded_in_turn_are_not_for_the_other_order`). That costs one sweep of the chunk table if there are several windows.

**What cannot be known.** Gains older than `coverage` keep no trace of it once an observation has been deleted.

**Review.** An independent tester found that the same files were refused when they were joined as one observation. Such a one is now judged window by window, by the times of its chunks.

**Review.** A later independent review closed the case of windows that alternate, which had counted as present throughout. A chunk's times are now read if it spans a dump in which its window has not been seen. Recording them at ingest would have changed every description and its merging. Past 256 such reads in an observation, a chunk counts as having no gaps, and so does a window of over 256 turns. Those times are then treated as flagged ones are.
