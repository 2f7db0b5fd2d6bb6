# SeaweedFS could not copy a volume that was being written when its disk filled

Scripts: none, since the audit saw it once. State: closed, with the launcher.

Found by: the audit of the promises.

Found by: the independent audit of the promises.

**How it showed.** The store filled, and 35 s later a volume server lost its disk. `skyfacet site repair` then failed for one volume, and ended with a traceback. Every chunk that was read came back.

**Cause.** An object reached its volume's data, and the server's memory, but its entry in the index met the full disk. The write failed, was repeated, and was then acknowledged. SeaweedFS refuses a copy whose count
differs from that in the original's memory. So the refusal was right, and the fault was worse than it looked: only that memory listed an acknowledged object.

**Fix.** A child of the volume server reads its log. After an error in writing an index, it waits until the disk has 16 MiB free, and ends the server. `serve` starts it again, and the launcher rebuilds the indices from the data, as at every start.
That rebuilding also reported success when it could not write an index, which was seen on a full disk of 8 MB. The launcher now refuses to start the server then.

To unmount and mount the volume was tried first, since `repair` could do that from afar. The copy then succeeded, but an acknowledged object could no longer be read. If the index ended in part of an entry, the volume did not mount at all.

**Test.** `tests/store/test_s3_store.py::test_a_volume_whose_index_met_a_full_disk_is_copied_with_all_that_it_acknowledged` makes a real server's writes to its indices fail, repairs, and reads every object from the new copy alone.
`test_a_volume_server_does_not_start_with_an_index_that_it_could_not_rebuild` is in the same file.

**Cost.** Each volume server has one more small process. After such an error it is away for as long as a start takes, which scans all its volumes. One that is started on a disk with no room for its indices waits for an operator to free some.

**What that left.** The errors are known by their wording in SeaweedFS 4.48, which the tests check. Until the disk has room, the volume still cannot be copied.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
