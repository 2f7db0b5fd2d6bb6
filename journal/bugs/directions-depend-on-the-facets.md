# The sources that share a direction's gains depended on the facets

Scripts: `directions-depend-on-the-facets`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** The same solve with two directions gave residual images that differed by 2.2e-2 with 4 facets and with 9. Each was right for its own gains, and neither was plainly worse. With no directions they differed by 7.3e-7.

**Cause.** Each facet offered only its brightest patches, and all offers were used. So a fainter neighbour joined a direction only if it was among the brightest of its own facet.
Each facet also looked for peaks among its own pixels alone, so a source on a border could get another middle, and the patches of a region across a border were laid out otherwise.

**Fix.** The choice is now a function of the model alone.

- A source's middle is the brightest pixel of its own patch, apart from the patches of those already found. Three rounds find them, so a facet decides exactly by reading 48 pixels beyond its borders.
- Only the image's highest peaks are tried: three for each direction that is lacking, and for each 512 pixels of its width. The first compact ones are used, at most twice as many as are lacking, in order of flux until there are enough directions.
  Each facet offers that many of both, so the whole image's are always among the offers.
- One facet searches the whole of a region, a facet's worth at a time.

The script's residuals with 4 and 9 facets now differ by 6.1e-7.
This keeps close to what one facet used to choose, on which the trials of self-calibration rest. Two simpler forms each failed a test of `test_no_harm.py`.
With a single round, a branch of seed 11090 kept gains that it should give up. With no limit on the peaks, seed 10037 gave an artefact a direction, and its fluxes were 18% off instead of 7%.

**Test.** `tests/operations/test_refine.py::test_the_directions_do_not_depend_on_the_facets` has a crowded model with sources on the borders, with and without regions, on 1, 4 and 9 facets.
`tests/science/test_patches.py::test_the_sources_that_share_a_direction_do_not_depend_on_the_facets` was the expected failure. It now gives each half its margin, and has more sources.

**Cost.** A pass that chooses directions fits up to twice as many patches, and reads the edges of each facet's neighbours. That was not timed. A neighbour that is fainter than the last direction does not share its gains, as was already so with one facet.
Where extended sources hold all the peaks that are tried, no direction is chosen, though another facet might once have offered one. A region can name it.

**What is left.** The sums that give the least flux of a direction are rounded otherwise by another plan, so a source within rounding of that limit can still fall on either side.

That is no bug of its own. The sums differ by about 1e-7, any choice of a whole number of directions has such an edge, and each result is right for its own gains. The guide states it as a limit.
