# An H5parm was applied to data that it did not cover

Scripts: `h5parm-of-another-band`, `h5parm-direction-of-two-patches`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** Gains of 130 MHz corrected data of 1.3 GHz, and missing antennas were flagged in silence. A direction `[A,B]` could not be named.

**Cause.** The nearest solution was taken, however far it was.

**Fix.** Every selected channel and every antenna that has unflagged data must be [covered](../ordinary-files.md). Brackets keep a name whole, and tables that are not gains are passed over.

**Test.** `tests/formats/test_applying.py`

**What is left.** Another program's lone solution does not state its band, so it is accepted within a factor of two. DP3 applies it at any frequency, and a solution for a band of an octave looks the same, so nothing stricter is right.

**Review.** An independent review found two faults. Solutions at 5 and 22 GHz were each taken as 17 GHz wide, and corrected data at 1 GHz, so the factor of two now bounds every solution. And two bands of which the second was much shorter were refused, so bands that divide a window exactly now cover it. Both have tests in the same file.
