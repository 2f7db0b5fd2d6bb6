# Receipts stayed in the catalog, uncounted

Scripts: `state/regroup-receipts-fill-catalog`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Scaled to 400 TB, each kept regrouping held about 640 MB of etcd. A predict's receipts, which its chunks need, counted against no share either.

**Cause.** Receipts were removed only when their run was deleted, and counting them would have needed a scan of them all.

**Fix.** The sweep removes those of a regrouping as soon as it has ended. A run's plans say how many receipts it will make, so its record has that number from its submission on,
and each counts for 1,000 bytes. A user whose records and receipts fill their share can submit no further predict or regrouping.
One run may pass the share, by up to twenty times, since the largest observations could otherwise not be used.

**Test.** In `tests/service/test_fair_turns.py`: `test_the_sweep_removes_the_receipts_of_a_regrouping`, `test_receipts_count_against_a_share_of_the_catalog` and
`test_no_run_may_fill_the_catalog_with_its_own_receipts`. Also `tests/simulation/test_commit_budget.py::test_a_predict_counts_for_the_receipts_that_it_leaves`.

**Cost.** A run's record gains `receipts`, which is 0 for runs that were submitted before it. A user who keeps predicts of over 100,000 units in all must delete one before the next.
A predict that was cancelled part of the way counts in full.

**Review.** An independent review compared the limits with the journal's estimates for 400 TB, of 100,000 to 240,000 units for a predict. No such run is refused when it is its owner's first, and inverts, cleans and
self-calibrations make no receipts. While one is kept, its owner can submit no other predict, however small. Forty users who each kept more would fill etcd, so the limit stays, but its sentence now says to delete a predict.
The test that replaces the expected failure is stricter: it also checks the refusal, and that the share is given back.
