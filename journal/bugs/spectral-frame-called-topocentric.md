# An image of LSRK data said that its frequencies were topocentric

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** The real LWA set states that its frequencies are LSRK, and its image had `SPECSYS = 'TOPOCENT'`. A program that converts such a header to velocities applies the Earth's motion a second time, which is up to 30 km/s, and the Sun's too.

**Cause.** The keyword was a constant, as it is in WSClean. No reader looked at the frame.

**Fix.** Each reader gives its windows' frame, from `MEAS_FREQ_REF`, an MSv4's `observer` or the `SPECSYS` of UVFITS. It is kept in the observation's pointing, and written to FITS and Zarr. Windows, files or observations that differ give an image with no `SPECSYS`.

**Test.** `tests/formats/test_fields.py::test_an_image_names_the_frame_of_its_frequencies`, with the two tests that follow it, and `tests/formats/test_msv4.py::test_baselines_are_turned_as_their_originals_are`.

**Cost.** A pointing has the new field `spectral_frame`, so the service must be upgraded before its clients. It is in no fingerprint, so an earlier version's ingest can still be resumed, reused and mended. Such an ingest keeps `TOPOCENT`. So does casacore's `REST`, whose code of 0 cannot be told from a column that was never filled.
