# A slow node that spoilt its writes destroyed a chunk that another had acknowledged

Scripts: none, since the audit found it. State: fixed.

**How it showed.** An upload was slow at a node whose writes went wrong, and was repeated at a sound one, which acknowledged it. The observation was sealed and
read back. Six seconds later the chunk was damaged for good.

**Cause.** Both puts had found the key free. A folder store read an object back only after renaming it into place, so the slow put replaced the sound file.
On Ceph and S3, a put also took a read that timed out for an object that needed replacing.

**Fix.** A folder store reads its temporary file back from the disk before the rename, and never renames one that is wrong. On Ceph and S3, an outage now fails
the put and replaces nothing. Their first puts were conditional already, except on S3 above 64 MiB, where the signature of each part covers its bytes.

**Test.** `tests/store/test_directory_store.py::test_a_slow_spoilt_put_does_not_replace_what_another_writer_has_stored` and
`test_an_outage_does_not_pass_for_an_object_that_needs_replacing`.

**Cost.** Each object that is put in a folder is read and hashed twice, the second time from the page cache.
