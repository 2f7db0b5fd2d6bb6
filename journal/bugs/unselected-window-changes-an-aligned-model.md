# Another window changed how a model was aligned

Script: `unselected-window-changes-an-aligned-model`. State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** A zoom window that was not selected made `--subtract` of an LSRK cube leave 13% of a line, against 3% without that window.

**Cause.** A channel took its share of the planes by one width, the least of all the windows'. That was wrong for a selected zoom window too.

**Fix.** The alignment lists the spacing of each selected window, and a channel has that of its own. A block of channels does not name its window there, so where two overlap it is the one on whose grid more of the block lies.

**Test.** `tests/cubes/test_frames.py::test_each_windows_channels_take_shares_of_a_model_by_their_own_width`

**Cost.** A run's model stores three numbers for each window.
