# A listed Gaussian far from the phase centre was too wide towards it

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** A test allowed an error of 1e-3 for a Gaussian with `OrientationIsAbsolute` that was 2 degrees from the phase centre.

**Cause.** Such a Gaussian lies on the sky. It was turned to the image's north, but drawn with its full widths, although the projection shortens the radial one by the factor n.

**Fix.** Its offsets are projected exactly from its own tangent plane. Other Gaussians still lie in the image's plane, as WSClean's do.

**Test.** `tests/formats/test_source_lists.py::test_a_gaussian_of_any_width_has_the_visibilities_of_its_points` now allows 5e-7, and has a source 10 degrees away too.

**Cost.** None.
