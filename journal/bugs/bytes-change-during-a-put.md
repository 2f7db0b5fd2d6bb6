# Bytes that changed in a slow writer's memory replaced a sound object

Scripts: none. State: fixed.

Found by: an independent review of [an earlier fix](slow-spoilt-put-replaces-a-chunk.md), for S3. Its test then showed the same in a folder and on Ceph.

**How it showed.** A writer's bytes changed in its memory while it put them, and meanwhile another writer stored and named the same object. The first then replaced it. Its own reading back failed, but too late.

**Cause.** A put judged what was in the store by a new checksum of the memory, so the sound object looked damaged, and the changed bytes looked right. On S3, an upload of over 64 MiB was not conditional either.

**Fix.** Each put makes its checksum once, at its start, and judges everything by that. `write` does not repeat a put whose bytes have changed. An upload in parts now carries `If-None-Match`, as a small one does.
In case the server does not take that, the parts are hashed as they are handed over, and the upload is completed only if they are right.

**Test.** `tests/store/test_store.py::test_bytes_that_change_in_a_slow_writers_memory_replace_nothing`, on each real backend;
`tests/store/test_s3_store.py::test_a_slow_upload_in_parts_that_is_spoilt_before_it_is_hashed_replaces_nothing` and `test_an_upload_in_parts_is_checked_on_a_server_that_takes_no_condition`.

**Cost.** An object is hashed once more on Ceph and S3, and twice more if it is uploaded in parts, which also opens a new connection. Every request of such an upload carried the header at first, which [not every server accepts](large-s3-puts-carry-an-undefined-header.md).

**What is left.** No store can know of a change before the put began. Nor is a change inside the S3 library's own buffer caught before the reading back, if the server takes no condition.

**Since then.** An upload in parts [looks at its key instead](s3-had-a-second-client.md) of carrying the header.
