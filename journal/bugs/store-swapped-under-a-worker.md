# A run completed with its tiles in an old copy of the store

Scripts: none. State: partly fixed.

**How it showed.** The audit of this round dropped a working node's mount, with an old copy beneath it. In the seconds before the
node noticed, three runs had tiles or gains named that only the copy held.

**Cause.** Workers have no catalog, so they could not compare the store's mark, and they read their writes back from the same
copy.

**Fix.** Each pass tells the workers the latest mark. After every write to a folder, a worker requires that mark or a later one,
and remembers the latest that it has seen. Facet workers, which may not write for hours, are also told of the mark every 5 s.
A copy that was made within about the last ten seconds, or since a gridder's last write in the same pass, can still pass until its node notices.

**Test.** `tests/workers/test_old_store.py`

**Cost.** Each write of a worker to a folder reads one more small object, and lists the marks about every ten seconds. While a pass runs on a folder, each facet worker gets one more call every 5 s.

**Review.** An independent review read the fix for marks that race with a listing, marks that were never named, and `scrub --trust-store`, and found no false refusal.
It found that any copy made since a facet worker's last write passed, and added the calls every 5 s
(`test_a_copy_from_after_the_workers_last_write_is_noticed`, and `tests/simulation/test_second_opinions.py::test_a_facet_worker_hears_of_the_stores_marks_during_a_pass`).

**Still open.** A worker takes a copy that has the last mark that it knows for the store.
`tests/workers/test_old_store.py::test_a_copy_from_after_the_last_mark_is_noticed` shows it, and is expected to fail.
