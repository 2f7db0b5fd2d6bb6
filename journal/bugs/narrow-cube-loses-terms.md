# A cube of close planes lost the highest terms of its spectrum

Scripts: `accuracy/narrow-cube-loses-terms`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Four planes 1 MHz apart at 230 GHz were predicted 15% wrong, with no word. Planes that lay on no polynomial were smoothed, with only a warning.

**Cause.** The fit took tiny powers of the frequency for rounding, while the misfit was measured by another method that did not.

**Fix.** The powers are scaled before the fit, and the very fit that is used is judged. If no polynomial matches, each plane holds throughout its sub-band, as in WSClean. Nothing is smoothed.

**Test.** `tests/formats/test_fits.py::test_planes_that_are_close_in_frequency_are_matched`, `tests/formats/test_fits.py::test_planes_that_lie_on_no_polynomial_each_hold_throughout_their_sub_band`

**Cost.** Such a model needs the memory of one image for each plane, where it had four. More than 64 such planes are refused. A model's `terms` have a new field, `edges`, which is empty by default.

**Review.** An independent review predicted six of WSClean's sub-band models that lie on no polynomial, and every channel matched a direct sum to 1e-7. The test that replaced `test_planes_that_lie_on_no_polynomial_are_smoothed_and_the_user_is_told` is stricter: it keeps both refusals, and asks for every plane exactly where the old one accepted a misfit of over 70%. The review found [a wrong image when cleaning began from such a model](converted-model-with-old-residual.md).
