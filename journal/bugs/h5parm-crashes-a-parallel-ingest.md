# `ingest --gains` crashed if it used several processes

Scripts: none. State: fixed.

Found by: a trial of a Sisco column with `--processes 2`.

**How it showed.** The command ended with a traceback, "Can't pickle local object". Several processes are the default from 2e7 visibilities, or four files, and every test's set was smaller.

**Cause.** The reader gave the H5parm a lambda that found the file's dumps on demand, so it could not be sent to another process.

**Fix.** The dumps are found once, as the file is opened. Finding them on demand would have read every row's time again in each task.

**Test.** `tests/formats/test_applying.py::test_a_file_with_gains_can_be_read_by_another_process`

**Cost.** One more reading of `TIME`.
