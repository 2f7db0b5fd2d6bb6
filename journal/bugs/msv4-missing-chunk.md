# An incomplete copy of an MSv4 was imaged as if it were whole

Scripts: `files/msv4-missing-chunk`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With one file of `VISIBILITY` missing, the image was off by 0.36.

**Cause.** Zarr reads an absent chunk as its fill value.

**Fix.** A set is refused if a chunk of its visibilities, weights or UVW is absent where samples are unflagged. A set with no visibilities at all is taken for a predict's template. An absent chunk of `FLAG` is refused if another chunk is stored although it has no flags, which shows that the writer left none out. Deleting each kind of file in turn showed that a partition which had lost its `zarr.json` was passed over in silence. That is refused too, as is the loss of a whole partition that the consolidated metadata list.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`, `test_a_missing_chunk_of_flags_is_noticed`

**Cost.** Opening a set looks for each of those files. If one of `FLAG` is absent, up to 64 of the smallest are read.

**Review.** An independent review found the new fixture as strict as the old: its expected failure still loses a chunk that has flags, and it also shows that the whole set is accepted.

**Why it stays open.** By default Zarr 3 leaves out a chunk that has no flags, and keeps no list of those that it wrote. Losing a chunk's file leaves exactly the same files and folders as clearing its flags, which `test_a_chunk_of_flags_that_is_lost_leaves_the_same_files_as_one_that_is_cleared` shows. To refuse every absent chunk would refuse ordinary sets. The second case of `test_a_missing_chunk_of_flags_is_noticed` is expected to fail.
