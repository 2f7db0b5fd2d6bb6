# A model lost its slope beside a window of lines

Script: `line-window-beside-the-band-loses-the-slope`. State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** With a continuum from 1.30 to 1.35 GHz and a window at 1.42 GHz given to `--line-channels`, `--subtract` left -5.0% of each source. 61a1122a left 0.3%.

**Cause.** [An earlier fix](model-swings-in-a-window-of-lines.md) chose the terms by the width of the fitted channels alone, though the model must hold at the lines too.

**Fix.** The width of all the channels chooses the terms again, and the bound on the noise at the lines limits them. That bound is 64 times the mean's noise for a slope, and 16 for higher terms, since the lack of a slope costs every bright source several percent. The sub-bands still divide the fitted channels, and their outer edges go only as far as those terms need. The script leaves 0.35%.

**Test.** `tests/cubes/test_subtracting.py::test_a_model_keeps_its_slope_for_line_channels_beside_a_narrow_band`, and `tests/science/test_clark.py::test_lines_beside_the_band_get_the_terms_that_hold_there`.

**Cost.** Such a clean has sub-bands again, as it had at 61a1122a. If the lines are over about 18 of the continuum's widths from its middle, the model is still flat.
