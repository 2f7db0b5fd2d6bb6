# Sub-bands of two runs of WSClean were joined into one model

Scripts: `stale-sub-bands-join-the-model`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** WSClean was run with 12 sub-bands, and then with 6 under the same name. `--model sky` took all 12 files, and its prediction was off by 0.8.

**Cause.** Every file that matched was taken, unless two had the very same frequency.

**Fix.** Files of WSClean are refused if one's frequency lies within another's band and their command lines differ. A prefix is also refused if a number is missing from its series.

**Test.** `tests/formats/test_fits.py::test_sub_bands_that_an_earlier_run_of_wsclean_left_are_refused` and `::test_a_missing_sub_band_is_refused`

**Cost.** None.
