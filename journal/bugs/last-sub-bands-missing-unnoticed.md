# A model that had lost its last sub-bands was predicted without them

Scripts: `last-sub-bands-missing-unnoticed`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Two of the eight files of WSClean's model were absent, at the top of the band. `predict --model PREFIX` exited 0, and was 9.3e-2 from WSClean.

**Cause.** The series was counted only up to the number of files that were there.

**Fix.** It is counted up to the `-channels-out` that the first file's header records.

**Test.** `tests/formats/test_fits.py::test_a_series_without_its_last_sub_band_is_refused`

**Cost.** To use only some sub-bands, name them by a pattern.
