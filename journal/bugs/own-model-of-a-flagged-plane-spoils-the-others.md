# A cube's own model was read back as another spectrum

Script: `own-model-of-a-flagged-plane-spoils-the-others`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A flat point of 1 Jy was cleaned in four planes, of which one was flagged. Subtracting that model left up to 1.5 Jy in the other three.

**Cause.** The flagged plane's model was written as plain zeros, and read as a measurement. Worse, any four planes or fewer were joined by a polynomial, although each had been cleaned with a flat spectrum. So a line in one plane swung across the others too, with no flag at all.

**Fix.** The reader knows Skyfacet's planes by their history, and each holds throughout its sub-band. A plane without data is NaN in a cube of models, and has `has_data = false` in a file of its own, so it is left out. Files that 61a1122a wrote lack that mark, and give zeros in only that sub-band.

**Test.** `tests/cubes/test_own_models.py::test_a_cubes_model_leaves_its_residual_and_fills_only_a_plane_without_data`

**Cost.** Two to four planes of a continuum are now steps, as in their run, and not a smooth curve. One cleaned image, by its id, has a true spectrum.
