# An ingest with one of an H5parm's solution sets was reused for another

Scripts: `files/other-table-stale`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `--gains g.h5:sol001` after `--gains g.h5:sol000` gave the first image again.

**Cause.** The names after the colon were no part of the version.

**Fix.** The tables that are applied, and the direction in each, are part of it.

**Test.** `tests/client/test_reuse.py::test_the_solutions_that_are_chosen_are_part_of_the_version`

**Cost.** None.
