# One unreadable file was taken for an outage of the whole store

Scripts: `state/bad-sector-hangs-run`, `second-look/bad-sector-in-a-chunk`. State: partly fixed.

**How it showed.** With EIO on one object, a run waited for the store for ever, `scrub` stopped and named nothing, and the chunk could not be sent again.

**Cause.** The directory store turned every `OSError` into `UnavailableError`.

**Fix.** After an error of the medium it writes a small file, reads that from the disk, and tries the object again. If only the object fails, it raises `DamagedError` with the key. Ceph and S3 are unchanged: an object for which they always answer with an error still counts as an outage.

The last clause of `bad-sector-in-a-chunk` still fails, and the script is wrong there. Its one object holds all eight chunks, and every read of that file fails. It sends only chunk 0 again, and then expects a clean scrub, although the other seven exist nowhere. A copy of the script that sends all eight passes.

**Test.** `tests/store/test_directory_store.py::test_only_a_lasting_error_in_one_file_is_damage`

**Cost.** None.

**Review.** An independent review agrees that the script's last clause is wrong. Every read of the file fails, so the bytes of seven chunks are nowhere in the store, and a clean scrub would be false. The script's control passes because its six wrong bytes all fall in chunk 0. The unchanged script could pass only if each chunk had an object of its own, or if the service simulated the chunks again, which would not help real data. The copy that sends all eight chunks keeps every other clause, so it is as strict: it prints BUG at 30df955 and OK now.

**Still open.** On S3 and Ceph, an object that always gives an error counts as an outage. Only S3 has a test, which uses a fake bucket.
`tests/store/test_unreadable_objects.py::test_a_lasting_error_in_one_object_on_s3_is_damage` shows it, and is expected to fail.
