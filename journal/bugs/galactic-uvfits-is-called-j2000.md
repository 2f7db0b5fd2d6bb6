# A UVFITS file in galactic coordinates was taken for J2000

Scripts: `galactic-uvfits-is-called-j2000`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A source was imaged 111 degrees from its place. A file in ICRS with an epoch of 2016 was refused.

**Cause.** The frame came from the equinox, and `RADESYS` was read only to tell ICRS from J2000.

**Fix.** A `RADESYS` that is not equatorial is refused, as in the other formats. ICRS is accepted with any epoch but 1950, which is still read as B1950.

**Test.** `tests/formats/test_uvfits.py::test_the_frame_is_that_which_radesys_names`

**Cost.** None.
