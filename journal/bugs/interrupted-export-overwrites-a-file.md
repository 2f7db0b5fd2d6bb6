# An interrupted export wrote into another of the user's files

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** In a notebook, a cube's export was interrupted twice while the cluster was paused. The user then opened some HDF5 files. When the cluster went on, megabytes of one were overwritten with pixels.

**Cause.** The second interrupt cut short the wait for the export's threads. The draft was closed, but the threads kept its descriptor's number, which the system gave to the next file.

**Fix.** `SharedFile` owns the open file, and lends its descriptor only for a block. A loan after the close fails, and the file is really closed when the last loan ends. So a late write also keeps the draft's lock, and cannot reach the next export. Images, cubes, new columns and the scratch of sorted rows all use it.

**Test.** `tests/formats/test_shared_file.py::test_a_thread_that_outlives_its_export_writes_to_no_other_file`

**Cost.** Two uncontended locks for each 512 KiB that is written.

**Elsewhere.** Every `os.open` and `fileno()` in the source was read. The gridders' logs, the cache, the folder store and the readers of tiled columns use a descriptor only within the life of its owner. A scratch file that other processes open by `/proc` already checks its inode.

**Not chosen.** A `dup` for each write needs no count, but on NFS each close waits for the dirty pages.
