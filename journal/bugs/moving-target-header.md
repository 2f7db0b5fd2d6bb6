# A moving target was placed at RA 0, Dec 0

Scripts: `files/moving-target-header`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The image of a field with an ephemeris was placed at RA 0, Dec 0.
**Cause.** `PHASE_DIR` is then an offset from the ephemeris, and was taken for a position.
**Fix.** A Measurement Set whose phase centre has an ephemeris or is a polynomial in time is refused, as a moving MSv4 is.
**Test.** `tests/formats/test_fields.py::test_a_phase_centre_that_moves_is_refused`
**Cost.** Such a set must be shifted to a fixed phase centre first.
