# A cube with AIPS's name for its frequencies was refused

Script: `model-cube-with-an-aips-frequency-axis-is-refused`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A model whose third axis was `FREQ-LSR` was said to have no axis of frequency.

**Cause.** Only `FREQ` was known.

**Fix.** AIPS's three names are read, with the frames that they and `VELREF` state. `SPECSYS` overrides both, as in wcslib.

**Test.** `tests/formats/test_fits.py::test_a_cube_has_the_frame_of_frequencies_that_astropy_finds`

**Cost.** None.
