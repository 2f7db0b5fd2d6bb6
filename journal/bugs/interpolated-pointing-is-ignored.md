# An MSv4's pointings were ignored if they had been interpolated to its dumps

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** A shifted set that xradio converted with `pointing_interpolate=True` got its beam at the phase centre, with no warning.

**Cause.** Such a table has no axis `time_pointing`, and shares the partition's `time`. That was taken for having no table.

**Fix.** The partition's times are used for it.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_judged_by_its_antennas_directions_as_its_original_is`

**Cost.** None. Such a set that has already been ingested must be ingested again.
