# An export onto a full disk aborted, and kept the room that it had taken

Scripts: `files/full-disk-aborts`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The command ended with SIGABRT, and left the unfinished column's files in the set.

**Cause.** Tidying began with a flush of the unfinished column, and so did the table's destructor, on a disk that was still full.

**Fix.** The free space is checked before the run, and again before writing. If a write fails all the same, a reserve of 1 MB is freed, and the new columns are removed without being flushed. Casacore's destructor writes `table.dat` to memory, through a link, and Skyfacet saves it.

**Test.** `tests/formats/test_ms_swap.py::test_a_disk_without_room_is_refused_before_the_run`, `tests/formats/test_ms_swap.py::test_a_disk_that_fills_during_the_export_gets_its_room_back`, `tests/formats/test_ms_swap.py::test_a_disk_that_fills_as_the_draft_is_closed_does_not_abort_the_export`

**Cost.** None.

**Review.** An independent review filled a small disk just as the draft was closed, and the command still aborted. It added the link to memory.

**The other aborts.** The destructor also rewrites the draft's lock file, which a full file system that copies on writing refuses. Casacore's descriptor of it is now pointed at memory, which leaves no link in the set.
That was thought to be the last case, and was not. With "no space left" at each write to a real file in turn, 16 of 154 tries of the three kinds of export still aborted, nearly all at a header that casacore writes from a destructor.
So `formats/ms/aborts.py` gives C++ a handler for termination, which deletes the draft, prints one sentence and exits with 1. Then none of the 154 aborted.
`test_an_export_that_casacore_would_abort_ends_with_one_sentence` fails without either change.

**A Python program's own end.** That handler may not return, so until 61a1122a a caller's program ended there too, as an independent review of that commit noted.
The Python client now writes each set in a child process (`client/apart.py`), which asks the caller for its rows and gains, and whose last sentence is raised as an error. The command still writes by itself, since it would end with that sentence anyway.
`tests/client/test_apart.py` shows it. It costs a Python export about a second for each set, and a copy of its chunks through a socket. The functions of `skyfacet.formats.ms`, if called directly, still end their process.
