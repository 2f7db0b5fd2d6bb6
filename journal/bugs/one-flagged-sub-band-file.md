# One unusable file or window refused the whole

Scripts: `one-flagged-sub-band-file`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** A flagged sub-band stopped the image of all three, and `predict` refused a flagged template.

**Cause.** Each file was judged whole, and by itself.

**Fix.** Flags are judged over all the files, and not at all for a predict. Windows that are neither usable nor selected are left out.

**Test.** `tests/formats/test_ms_reading.py`, `tests/test_ordinary_files.py`

**Review.** An independent review ingested with `--stokes IQUV --spw 0`, and `predict --to-ms` was refused after its run, with false advice. The export had guessed what was left out from the correlations. An ingest now records it, as `SourceFile.left_out`. It also records `from_sigma`, without which `--copy-to` scaled `WEIGHT` although the data had been weighted by `SIGMA` (`test_an_export_reads_a_set_as_its_ingest_did`).
