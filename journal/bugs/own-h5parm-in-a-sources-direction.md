# Gains that were solved at another centre were applied in a source's direction

Scripts: none. State: fixed.

Found by: an independent tester of the clients and connectors, by reading.

**How it showed.** In a test, an H5parm of a solve with `--centre` corrected all the data by the gains of one bright source.

**Cause.** The direction that is nearest to the data's phase centre was taken. That suits other programs' facets, but our file's gains for the whole field are listed at the centre of the solve.

**Fix.** In a file that Skyfacet wrote, those are taken unless another direction is named.

**Test.** `tests/formats/test_h5parm.py::test_our_own_file_gives_the_whole_fields_gains_wherever_it_was_solved`

**Cost.** None.
