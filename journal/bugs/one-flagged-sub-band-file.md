# One unusable file or window refused the whole

Scripts: `one-flagged-sub-band-file`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** A flagged sub-band stopped the image of all three, and `predict` refused a flagged template.

**Cause.** Each file was judged whole, and by itself.

**Fix.** Flags are judged over all the files, and not at all for a predict. Windows that are neither usable nor selected are left out.

**Test.** `tests/formats/test_ms_reading.py`, `tests/test_ordinary_files.py`

**What is left.** `--to-ms` refuses a set of which a window was left out for any reason but its lack of the hands of Stokes I.
