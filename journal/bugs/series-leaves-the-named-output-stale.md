# A series of images left an earlier run's image under the name given to `-o`

Scripts: `series-leaves-the-named-output-stale`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `invert --channels-out 2 -o sky.fits` moved an earlier run's other files away, but left its `sky.fits`, and did not mention it.

**Cause.** Only the files beside the output were looked at, and a series does not write the output itself.

**Fix.** The output is treated as they are. If it has not been replaced, it is moved aside if Skyfacet wrote it, and otherwise left and named.

**Test.** `tests/cli/test_side_files.py::test_the_named_output_does_not_stay_unmentioned_beside_a_series`

**Cost.** None.

**What is left.** Nothing.
