# A job reused its ingest after the frame of the frequencies had been corrected

Scripts: `corrected-spectral-frame-is-ignored`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** `MEAS_FREQ_REF` was changed from TOPO to LSRK after a first `invert a.ms`. The next image still said `TOPOCENT`.

**Cause.** [The frame](spectral-frame-called-topocentric.md) was in neither the fingerprint nor the file's version.

**Fix.** A frame that is not topocentric is part of the version.

**Test.** `tests/client/test_reuse.py::test_a_version_changes_with_the_frame_of_the_frequencies`

**Cost.** A job ingests such a file once more after the upgrade.
