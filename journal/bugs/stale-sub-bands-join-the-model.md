# Sub-bands of two runs of WSClean were joined into one model

Scripts: `stale-sub-bands-join-the-model`, `stale-sub-bands-of-a-descending-window`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** WSClean was run with 12 sub-bands, and then with 6 under the same name. `--model sky` took all 12 files, and its prediction was off by 0.8.

**Cause.** Every file that matched was taken, unless two had the very same frequency.

**Fix.** The numbered files of one name are refused if WSClean made them by different command lines, with `-channels-out`. A prefix is also refused if a number is missing from its series.

**Test.** `tests/formats/test_fits.py::test_sub_bands_that_an_earlier_run_of_wsclean_left_are_refused` and `::test_a_missing_sub_band_is_refused`

**Cost.** None.

**Review.** An independent tester found that the first fix went by the planes' widths, which WSClean gives as 0 for narrow sub-bands of a descending window. It no longer does.
