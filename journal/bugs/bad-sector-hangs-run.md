# One unreadable file was taken for an outage of the whole store

Scripts: `state/bad-sector-hangs-run`, `second-look/bad-sector-in-a-chunk`. State: fixed, but for a limit that has no remedy.

Found by: the independent review of commit 30df955.

**How it showed.** With EIO on one object, a run waited for the store for ever, `scrub` stopped and named nothing, and the chunk could not be sent again.

**Cause.** Every store turned every error into `UnavailableError`. Ceph does not even answer a request for an object whose copies are all bad.

**Fix.** After an error of the medium it writes a small file, reads that from the disk, and tries the object again. If only the object fails, it raises `DamagedError` with the key.

On Ceph, the watchers publish the stripes that Ceph calls unfound, once it has asked every OSD that could have one. A read that is slow looks there, and raises `DamagedError` if its
stripe is listed. Nothing is inferred from a timeout. With an erasure code Ceph answers with EIO, which is damage if it comes twice while every OSD is up and every placement group is clean.

On S3, an object that twice fails or misses its deadline, while a new one can be written and read, raises `SuspectObjectError`. The deadline counts because SeaweedFS took 13 s to answer for a spoilt object. If it holds chunks or results, a scrub names it and goes on. Sending the chunks again mends it,
and a run uses a chunk's replacement or a checkpoint's other copy. To everything else it is an outage, so nothing is discarded because of it.

Reads from Ceph now do the same when they miss their deadline, so on a cluster that Skyfacet did not start a scrub names the object, and its chunks can be sent again. A put never replaces an object there on that word.
On both stores, a run warns of the first object of each pass that has kept failing for 10 s.

Ceph mends a bad copy only in a placement group that is clean, so beside an unfound object a read waited for ever if its primary's copy was bad. The watchers now see such a request, and set that OSD's primary affinity to 0 until every group is clean.
Another copy then answers, and nothing is destroyed.

The last clause of `bad-sector-in-a-chunk` still fails, and the script is wrong there. Its one object holds all eight chunks, and every read of that file fails. It sends only chunk 0 again, and then expects a clean scrub, although the other seven exist nowhere. A copy of the script that sends all eight passes.

**Test.** `tests/store/test_directory_store.py::test_only_a_lasting_error_in_one_file_is_damage`, and `tests/store/test_unreadable_objects.py`, which spoils the disks of real OSDs, and uses a fake bucket for S3.
`tests/simulation/test_sick_nodes.py::test_a_run_names_an_object_that_keeps_failing_and_goes_on_once_it_is_back` shows the warning. The test of a bad copy beside an unfound object was an expected failure.
It now waits for the store's first answer, so as not to depend on the machine's speed, and then also compares the bytes and checks that the affinity comes back.

**Cost.** A slow read from Ceph, and each delete, makes one more small request. The index pool has one more object. A read from S3 or Ceph that fails is followed by a small write. The watchers undo a primary affinity of 0 that an operator has set.

**Review.** An independent review agrees that the script's last clause is wrong. Every read of the file fails, so the bytes of seven chunks are nowhere in the store, and a clean scrub would be false. The script's control passes because its six wrong bytes all fall in chunk 0. The unchanged script could pass only if each chunk had an object of its own, or if the service simulated the chunks again, which would not help real data. The copy that sends all eight chunks keeps every other clause, so it is as strict: it prints BUG at 30df955 and OK now.

A second review followed `SuspectObjectError` through the code, and found no path on which it discards a checkpoint or deletes an object. A put does replace a suspect object, with the bytes that its key must have, and reads it back.
It showed the wait beside an unfound object.

A third look at the script found no honest way to pass it. A second copy of every chunk would double the store, and an object for each chunk would only suit the script, whose fault would then destroy one chunk and not eight.
To read the file by another call than the one that the script breaks would be cheating. A real bad sector fails only the ranges on it, and each chunk is read by its own range.

**The limit.** A run still waits for such an object on S3, until it is sent again or deleted. A bucket gives the same error for an object whose servers will be back in an hour as for one that is gone, and
serves the rest in both cases. To fail the run would break the promise that it outlasts an outage. For the same reason it waits on Ceph while an OSD that may have a sound copy is away.
On S3, sending its chunks again mends a suspect part of a chunk table from its spare copy (`test_a_table_that_keeps_failing_on_s3_is_mended_from_its_spare`). If that is harmed too, the suspect one must be deleted first.
In a Ceph cluster that Skyfacet did not start, it waits until the chunks are sent again or the administrator marks the object as lost, because a node's key may not ask which objects are unfound.
`tests/store/test_unreadable_objects.py::test_a_run_need_not_wait_for_an_object_that_is_gone_from_s3` is expected to fail, and so is `test_a_run_need_not_wait_for_an_object_with_no_sound_copy_on_a_foreign_ceph`.

No fix is possible on S3. Take two histories, in one of which an object is gone, and in the other its server comes back after any time that Skyfacet could choose to wait. Until then the bucket answers alike in both, and the run must
fail in the one and go on in the other. The same holds for a foreign Ceph, which never answers the read. Only a key that may ask its OSDs and manager could tell the two apart, and that is for its administrator to give, not for a node to hold.

Beside an unfound object, another can still be unreadable if different objects have shown bad copies on every OSD of its group. It is then suspect, until the operator gives the first up ([docs/ceph.md](../../docs/ceph.md)). Nothing is lost by the wait.

[The guide](../../docs/storage.md#damage) states that limit.
