# Aligning uneven channels smeared a line

Script: `spectral-frame-smears-uneven-channels`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A window had channels of 100 and 25 kHz. With `--spectral-frame`, a line in one narrow channel was spread over five planes.

**Cause.** Every channel was given the window's median step, even if only the narrow ones were selected.

**Fix.** The width is that of the selected channels. If they differ they are refused, as windows that differ always were: the scratch is reserved for three planes a sample, and a wide channel may overlap any number of narrow planes.

**Test.** `tests/cubes/test_frames.py::test_a_window_of_uneven_channels_is_refused_unless_even_ones_are_selected`

**Cost.** Such a window takes a run for each width.
