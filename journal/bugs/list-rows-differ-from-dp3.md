# Unusual rows of a source list were read otherwise than by DP3

Scripts: `list-rows-differ-from-dp3`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Three kinds of row were predicted 0.14 to 5.0 from DP3: one with an I of `0` beside one polarised column, a patch's line that had a type and a flux, and an empty spectral term. A later comment could also change the columns.

**Cause.** The first was taken for [a row of an earlier Skyfacet's](listed-spectra-of-quv-differ-from-dp3.md). A patch was known by having no type. Terms were split at white space.

**Fix.** Only a row with exactly our earlier columns and names is read in the earlier way. A line with a patch and no name is a patch, and an empty term is 0. A second format that may be only a comment is refused.

**Test.** `tests/formats/test_source_lists.py::test_unusual_rows_mean_what_they_mean_to_dp3` and the test after it.

**Cost.** None.
