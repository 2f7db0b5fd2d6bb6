# A regrouping left its receipts in the catalog, uncounted

Scripts: `state/regroup-receipts-fill-catalog`. State: partly fixed.

**How it showed.** Scaled to 400 TB, each kept regrouping held about 640 MB of etcd.

**Cause.** Receipts were removed only when their run was deleted.

**Fix.** The sweep removes those of a regrouping as soon as it has ended. **The receipts of a predict, which its chunks need, and
those of a regrouping that is still going, are not counted against a share.** A count would have to scan them all at each
submission.

**Test.** `tests/service/test_fair_turns.py::test_the_sweep_removes_the_receipts_of_a_regrouping`. The test after it is expected
to fail.

**Cost.** None.
