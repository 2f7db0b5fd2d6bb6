# A slow node that spoilt its writes destroyed a chunk that another had acknowledged

Scripts: none, since the audit found it. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** An upload was slow at a node whose writes went wrong, and was repeated at a sound one, which acknowledged it. The observation was sealed and
read back. Six seconds later the chunk was damaged for good.

**Cause.** Both puts had found the key free. A folder store read an object back only after renaming it into place, so the slow put replaced the sound file.
On Ceph and S3, a put also took a read that timed out for an object that needed replacing.

**Fix.** A folder store reads its temporary file back from the disk before the rename, and never renames one that is wrong. On Ceph and S3, an outage now fails
the put and replaces nothing. Before such a put replaces an object that looks wrong, it must get the same bytes back from a trial key. Their first puts were conditional already,
except on S3 above 64 MiB. So every request to S3 carries a checksum, by which the server refuses spoilt bytes. Bytes that change in the sender's memory are [another bug](bytes-change-during-a-put.md).

**Test.** `tests/store/test_directory_store.py::test_a_slow_spoilt_put_does_not_replace_what_another_writer_has_stored` and
`test_an_outage_does_not_pass_for_an_object_that_needs_replacing`; `tests/store/test_store.py::test_a_node_that_spoils_its_reads_too_replaces_no_sound_object`;
`tests/store/test_s3_store.py::test_a_slow_upload_in_parts_that_is_spoilt_on_its_way_replaces_nothing`.

**Cost.** Each object that is put in a folder is read and hashed twice, the second time from the page cache. An S3 server must accept `x-amz-checksum-sha256`, and hashes what it is sent. Mending an object on Ceph or S3 writes it twice.

**Review.** An independent review broke the first fix in two ways, which the last two tests show. That fix relied on the signature of each part, but SeaweedFS stored parts that a proxy had changed.
And on Ceph and S3, a node that spoilt its reads as well as its writes took a sound object for a damaged one, and replaced it. The folder's fix held.

A second review mended wrong, short, empty and unreadable objects in a stand-in for S3, whole and in parts, and no trial key was left. Where the bucket took no new key, the mend failed with the sentence for a full store,
and succeeded once there was room. So mending needs room for one more copy than it did. A full Ceph refused every put already. The tests that spoil and mend objects pass on Ceph and SeaweedFS.
The changes to `spoil_writes` and to the spoiling proxy leave every assertion as it was.
