# The model of a wholly flagged sub-band spoiled the other sub-bands

Scripts: `files/flagged-sub-band-model`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** WSClean's plane of NaN was refused with the advice to set it to 0. The spectrum then passed through that zero, and the unflagged channels were off by 1.5.

**Cause.** Every plane was taken for a measurement.

**Fix.** A plane that is all NaN, or all 0 with a `WSCIMGWG` of 0, is left out.

**Test.** `tests/formats/test_fits.py::test_a_sub_band_that_had_no_data_is_left_out`

**Cost.** None.
