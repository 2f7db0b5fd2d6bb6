# An incomplete copy of an MSv4 was imaged as if it were whole

Scripts: `files/msv4-missing-chunk`. State: a limit, stated in [the guide](../../docs/formats.md#reading-an-msv4).

Found by: the independent review of commit 30df955.

**How it showed.** With one file of `VISIBILITY` missing, the image was off by 0.36.

**Cause.** Zarr reads an absent chunk as its fill value.

**Fix.** A set is refused if a chunk of its visibilities, weights or UVW is absent where samples are unflagged. A set with no visibilities at all is taken for a predict's template. An absent chunk of `FLAG` is refused if another chunk is stored although it has no flags, which shows that the writer left none out. It is also refused if it has left an empty folder, since Zarr makes a folder only to put a file in it. With chunks that are cut along time alone, as xradio's are by default, that covers the loss of any file, and a copy that made its folders first and was cut short. Deleting each kind of file in turn showed that a partition which had lost its `zarr.json` was passed over in silence. That is refused too, as is the loss of a whole partition that the consolidated metadata list.

**Test.** `tests/formats/test_msv4.py::test_a_converted_set_is_read_as_its_original`, `test_a_missing_chunk_of_flags_is_noticed`, `test_flags_that_leave_an_empty_folder_are_refused_until_that_is_deleted`

**Cost.** Opening a set looks for each of those files. If one of `FLAG` is absent, up to 64 of the smallest are read. A chunk whose flags were all cleared in place leaves an empty folder too, so that set is refused until the folder is deleted, as the refusal says.

**Review.** An independent review found the new fixture as strict as the old: its expected failure still loses a chunk that has flags, and it also shows that the whole set is accepted.

**Why no more is possible.** By default Zarr 3 leaves out a chunk that has no flags, and keeps no list of those that it wrote. A chunk that is lost with its folders, or from a folder that holds others, leaves exactly the files and folders of a whole set that never had flags there, which `test_a_chunk_of_flags_that_is_lost_with_its_folders_is_as_one_that_had_no_flags` shows. No reader can accept the one and refuse the other, and the other is ordinary. `test_a_chunk_of_flags_that_is_lost_with_its_folders_is_noticed` is expected to fail.
