# A model that had lost its last sub-bands was predicted without them

Scripts: `last-sub-bands-missing-unnoticed`, `wsclean-series-refused-for-a-numbered-set`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Two of the eight files of WSClean's model were absent, at the top of the band. `predict --model PREFIX` exited 0, and was 9.3e-2 from WSClean.

**Cause.** The series was counted only up to the number of files that were there.

**Fix.** It is counted up to the `-channels-out` that the first file's header records.

**Test.** `tests/formats/test_fits.py::test_a_series_without_its_last_sub_band_is_refused`

**Cost.** To use only some sub-bands, name them by a pattern.

**Review.** An independent tester of the fixes found a whole series refused, when the number ended a header's card and the set's name began with a digit. Cards now keep their last spaces: `test_a_number_at_the_end_of_a_card_is_not_joined_to_the_next`.
