# The page gave a self-calibration's first PSF

Scripts: `page-gives-the-first-psf`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After a run that flagged a dead antenna, "Download psf" saved a file that differed from the exported one by 0.037 of its peak.

**Cause.** The command, the client and the notebook each worked out which step is the last PSF, and the page did not.

**Fix.** A run's description names its PSF, and all four read that.

**Test.** `tests/test_selfcal.py::test_the_psf_and_the_beam_are_of_the_samples_that_the_gains_leave`

**Cost.** None.
