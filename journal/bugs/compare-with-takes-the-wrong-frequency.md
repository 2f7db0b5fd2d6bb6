# `--compare-with` took the wrong frequency, or matched nothing

Scripts: nights/compare-with-takes-the-wrong-frequency, nights/compare-with-cannot-use-a-cleaned-source-list, files/pybdsf-catalogues-frequency-is-ignored, files/pybdsf-csv-is-refused. State: fixed.

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** A faultless image of two bands had 1.23 times the true fluxes. Beside PyBDSF's table of another frequency it had 0.73. A cleaned source list matched nothing, so fluxes that were twice too high passed. PyBDSF's text files were refused with no reason.

**Cause.** The reference was evaluated at the middle of the band, but fluxes are means by the imaging weights. Only two keywords were read, and a missing frequency was passed over in silence. Every component with a neighbour was dropped as a blend. The format was chosen by the suffix.

**Fix.** The reference is averaged over the image's own weights. A run's catalogue states the frequency at which a source of index -0.7 has that mean. A table's frequency may be in a keyword, in a column with a unit, or in a comment, and the command and the verdict's JSON say which was used, or that there was none. A list's components are added up, from the brightest down. Astropy reads text from the line that names RA and DEC, and its reason for a refusal is passed on. The FITS, CSV and ASCII files of PyBDSF 1.14.1 all read alike.

**Tried in vain.** Adding up a table's rows too. They are sources already, and it merged close pairs that should be left out.

**Test.** In `tests/test_quality.py`, `test_text_is_read_as_source_finders_and_spreadsheets_write_it` and the four that follow.

**Since then.** This fix [refused or misread some catalogues](compare-with-loses-catalogues.md), which is mended.

**Cost.** None was measured.
