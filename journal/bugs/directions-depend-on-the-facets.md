# The sources that share a direction's gains depend on the facets

Scripts: `directions-depend-on-the-facets`. State: open.

Found by: the independent audit of the promises.

**How it showed.** The same solve with two directions gave residual images that differed by 2.2e-2 with 4 facets and with 9. Each was right for its own gains, and neither was plainly worse. With no directions they differed by 7.3e-7.

**Cause.** Each facet offers only its brightest patches, so a fainter neighbour joins a direction only if it is among the brightest of its own facet.

**Fix.** None. It was found too late to repeat the trials of self-calibration, which a change to the choice of directions needs. Each facet could also offer the patches near any that are chosen.

**Test.** `tests/science/test_patches.py::test_the_sources_that_share_a_direction_do_not_depend_on_the_facets` is expected to fail.

**Cost.** None.
