# An incomplete copy of an MSv4 was imaged as if it were whole

Scripts: `files/msv4-missing-chunk`. State: partly fixed.

**How it showed.** With one file of `VISIBILITY` missing, the image was off by 0.36.

**Cause.** Zarr reads an absent chunk as its fill value.

**Fix.** A set is refused if a chunk of its visibilities, weights or UVW is absent where samples are unflagged. A set with no visibilities at all is taken for a predict's template. An absent chunk of `FLAG` cannot be noticed, since that is how Zarr stores a chunk without flags.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`. `tests/formats/test_msv4.py::test_a_missing_chunk_of_flags_is_noticed` is expected to fail.

**Cost.** Opening a set looks for each of those files.

**Review.** An independent review read the check, and agrees that an absent chunk of flags cannot be told from one without flags. It made no trials of its own.
