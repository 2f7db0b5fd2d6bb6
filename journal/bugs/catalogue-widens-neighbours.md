# The catalogue's Gaussians were too wide for sources that share an island

State: fixed. 513317c5 has the same code.

**How it showed.** A sky of 60 points was judged doubtful, with 52% of its bright sources' flux in their peaks. Its catalogue gave half of the brightest points a `major` and a `minor` of 1.41 beams. Their fluxes and places were right.

**Cause.** An island with several bright peaks is shared by fitting profiles to the restored image. Each profile then stood for its source's components, so it was convolved with the beam a second time before its Gaussian was fitted. The test of the fits had only lone sources.

**Fix.** Such a source keeps its whole profile, and the Gaussian is fitted to that plus the residual.

**Test.** `tests/science/test_gaussian_fits.py::test_sources_that_share_an_island_have_their_own_widths`

**Cost.** A stored catalogue does not change: clean again. The errors of those fits were too large as well.
