# `--compare-with` refused or misread catalogues that the release read

Scripts: review4-compare-with-loses-catalogues. State: fixed. No release had it.

Found by: an independent review of [the fix for its frequencies](compare-with-takes-the-wrong-frequency.md).

**How it showed.** A gzipped table was refused, as was a CSV with short rows. A comment on the frequency resolution, or a keyword in MHz, made a good image's fluxes 499 or 17,328 times the catalogue's.

**Cause.** The format was sought in the compressed bytes, and CSV was read by astropy's stricter reader. Any comment with "freq" in it counted, and any positive number was a frequency in Hz.

**Fix.** The file is decompressed first, and CSV is read as CSV. A row that begins with # is a comment unless its RA is a number. A comment must name the frequency itself. A frequency must lie between 5 MHz and 2 THz, and a bare number that is too small for Hz is tried as MHz. What cannot be understood is passed over, and the command says that it found no frequency.

**Test.** In `tests/test_quality.py`, `test_text_is_read_as_source_finders_and_spreadsheets_write_it` and the two that follow.

**Cost.** None was measured.
