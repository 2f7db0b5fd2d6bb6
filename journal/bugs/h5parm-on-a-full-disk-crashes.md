# Writing an H5parm to a full disk crashed

Scripts: `h5parm-on-a-full-disk-crashes`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** With a few kB free, `export --gains` printed tracebacks, died of a segmentation fault, and left its draft behind.

**Cause.** HDF5 cannot recover from a failed write as it closes a file.

**Fix.** The room is allocated, and given back, just before HDF5 begins. A lack of it is refused in a sentence.

**Test.** `tests/formats/test_h5parm.py::test_gains_that_do_not_fit_are_refused_before_hdf5_begins`

**Cost.** It needs a spare MiB.

**A disk that fills meanwhile.** An independent review of commit 61a1122a noted that another program could take that room, and the crash would then end the caller's Python.
HDF5 now writes through a file object that hides every failure from it, and the first is raised once it has closed the file. `test_a_disk_that_fills_under_hdf5_is_an_ordinary_error` fails the write at each 1,500 bytes in turn.
