# An ingest read every row's labels for each window

Script: `ingest-reads-every-row-for-each-window`. State: fixed.

Found by: an independent review of commit 513317c5.

**How it showed.** The same 283,000 rows took five times the CPU seconds in 128 windows as in 4.

**Cause.** Each call for a window's rows read all of `DATA_DESC_ID` and `FIELD_ID`, and there were three for each window.

**Fix.** One reading makes an index of every window's rows. The 128 windows now take 7.5 s against 3.1 s, in one run on a busy machine. What is left is about 25 ms a window for opening the table: reading a quarter of those rows in 128 windows took 3.7 s against 4.5 s.

The index holds the steps between a window's rows, compressed by zlib. Plain row numbers would grow with the file, and runs of rows would too, where windows alternate row by row.

**Test.** `tests/formats/test_ms_storage.py::test_the_rows_of_all_windows_are_found_in_one_reading`

**Cost.** None that was measured.
