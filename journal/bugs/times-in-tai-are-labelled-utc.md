# Times in TAI were labelled UTC

Scripts: `public/times-in-tai-are-labelled-utc`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Every snapshot of a set that counts in TAI was 37 s late, under `TIMESYS = UTC`.

**Cause.** No reader looked at the scale of its file's times.

**Fix.** The readers of all three formats convert to UTC, by `formats/time_scales.py`, and the pointing records the difference. Exports add it back to find their rows. An H5parm is read and written on the set's own clock, since DP3 and WSClean compare its times with `TIME` itself.
Labelling the outputs with the file's scale was the other way. But selections by date, parallactic angles, Doppler shifts and every join of two observations would each have had to convert.

**Test.** `tests/formats/test_time_scales.py`, `tests/formats/test_uvfits.py::test_atomic_times_are_converted_to_utc`, `tests/client/test_exports.py::test_a_set_in_tai_gets_the_gains_of_its_own_times`

**Cost.** Such a file has a new fingerprint. What 61a1122a ingested keeps its late times, so ingest it again. Files on different clocks need different names, and their joint gains cannot be one H5parm. Sidereal times are refused.
