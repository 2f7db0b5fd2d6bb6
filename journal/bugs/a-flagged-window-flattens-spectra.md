# Beside a flagged window, a clean fitted flat spectra

Script: `review3-flagged-window-flattens-spectra`. State: fixed. It was in no release.

Found by: an independent tester.

**How it showed.** Of two windows of 16 MHz, the upper was flagged. The residual was 1.35 times the thermal noise, and `--subtract RUN` left a false line of 326 sigmas in a cube. 6f4d27a4 gave 0.93 and 4.

**Cause.** [The fix for cancelling terms](a-flagged-window-spoils-the-residual.md) also cut the terms by the width that flags leave, to one if that is under 2% of the frequency. The data measured the slope at hundreds of sigmas.

**Fix.** Flags now take away only terms that are below about 1e-5 of a usual source in the channels that are left. A model keeps two, and three, four and five from widths of 1%, 4% and 15%, up to those of the whole band. The script gives 0.93 and 4.

Keeping every term was tried. In a window of 8 MHz, a sky of 1.8 Jy then predicts 2e5 Jy in the flagged window with four terms, 400 Jy with three and 2.4 Jy with two.

**Test.** `tests/test_hard_cleans.py::test_the_window_beside_a_flagged_one_keeps_its_spectra`.

**Cost.** With three terms or more, the model means nothing far inside a flagged window, as in 6f4d27a4. A source of over 1e5 sigmas [gets more terms](a-narrow-window-keeps-false-lines.md).
