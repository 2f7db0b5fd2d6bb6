# A run completed with its tiles in an old copy of the store

Scripts: none. State: partly fixed.

**How it showed.** The audit of this round dropped a working node's mount, with an old copy beneath it. In the seconds before the
node noticed, three runs had tiles or gains named that only the copy held.

**Cause.** Workers have no catalog, so they could not compare the store's mark, and they read their writes back from the same
copy.

**Fix.** Each pass tells the workers the latest mark. After every write to a folder, a worker requires that mark or a later one,
and remembers the latest that it has seen. A copy that is newer than both the pass's start and that worker's last write can still
pass, until its node notices.

**Test.** `tests/workers/test_old_store.py`

**Cost.** Each write of a worker to a folder reads one more small object, and lists the marks about every ten seconds.

**Review.** An independent review read the fix for marks that race with a listing, marks that were never named, and `scrub --trust-store`, and found no false refusal.
It confirmed the gap that is admitted above: `test_a_copy_from_after_the_workers_last_write_is_noticed`, in the same file, is expected to fail.
