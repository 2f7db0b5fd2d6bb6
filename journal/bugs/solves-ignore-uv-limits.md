# Solves used the baselines that the image's uv limits left out

Scripts: `science/solves-ignore-uv-limits`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With phase errors alone, `selfcal --max-uv` gave 0.68 of the true flux for resolved sources, and 1.07 for points.

**Cause.** The model knows nothing of the baselines that the image leaves out. The outer antennas' amplitudes took up its error there, and their mean set the flux scale.

**Fix.** A solve's setup carries the image's weighting. `weights_for_solving` applies its limits, in wavelengths and in metres, and its taper to both kinds of solve and to the search outside the image. An antenna with no baselines left has no solution, and so does not count in the mean amplitude.

**Test.** `tests/science/test_no_harm.py::test_solves_use_only_the_baselines_that_the_image_does`

**Cost.** An antenna that the limits leave with no baselines has no gain, so `--to-ms` flags it. A stored solve has a new field, whose default is no limits.
