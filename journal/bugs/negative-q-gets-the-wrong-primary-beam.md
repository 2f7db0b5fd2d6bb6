# Negative sources were corrected for the wrong spectrum

Script: `negative-q-gets-the-wrong-primary-beam`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Two flat points with Q = +0.5 and -0.5 Jy were corrected to 0.497 and -0.460.

**Cause.** Only pixels above +10 sigmas got a spectral index, so all the negative ones were taken to have -0.7.

**Fix.** Pixels beyond 10 sigmas of either sign get one. `-pb.fits`, the catalogue and mosaics all read that map.

**Test.** `tests/mosaics/test_points.py::test_a_negative_source_is_corrected_for_its_own_spectrum`

**Cost.** None. The maps of earlier runs are stored, so those must be cleaned again.
