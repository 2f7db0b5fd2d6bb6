# Two machines that shared a home overwrote each other's commits

State: fixed.

Found by: an independent review of 6f4d27a4, by reading.

**How it showed.** No NFS was at hand, so its one difference that matters was imitated: a preloaded library gave each of two processes a private mapping of SQLite's `-shm` file, with locks and reads still shared. Of 600 acknowledged commits, 300 were left. Without the library all 600 were.

**Cause.** The catalog always used SQLite's write-ahead log, whose index is in memory that only one machine can share. Commands with no service open the catalog themselves, on whichever login node they run.

**Fix.** A catalog gets the log only if it is made on a file system that is known to be local. Opened on any other, it leaves the log for good, under an exclusive lock and with no use of that index. The same trial then kept all 600.

**Test.** `tests/catalog/test_sqlite_catalog.py::test_machines_that_share_a_catalog_need_no_shared_memory`

**Cost.** On a shared file system a commit takes more syncs, and readers and the writer wait for each other.

**Tried in vain.** Two `bindfs` mounts of one folder also lost half of the commits. But its forwarded locks spoilt the catalog even on one mount, so that proved nothing.

**What is left.** A mount whose locks are local to each machine, such as NFS with `nolock`, cannot be shared by any program that uses SQLite.
