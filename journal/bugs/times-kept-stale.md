# A flagged file whose times were put back was not ingested again

Scripts: `files/times-kept-stale`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After flagging and `touch -r`, the next image was the old one.

**Cause.** A version had only the files' sizes and modification times.

**Fix.** It has their change times too, which no program can set. That holds for every format, and for an H5parm.

**Test.** `tests/client/test_reuse.py::test_a_version_changes_although_the_times_of_the_files_are_put_back`

**Cost.** A file is ingested once more after it is copied or its permissions are changed, and once after this upgrade.
