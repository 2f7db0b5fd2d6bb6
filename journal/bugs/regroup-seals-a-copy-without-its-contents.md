# A regrouping sealed a copy that had lost its list of windows and dumps

Scripts: `regroup-seals-a-copy-without-its-contents`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** The store lost a copy's `contents` while its regrouping was paused. The run completed, and once the original was deleted the copy could not be imaged.

**Cause.** That object is written at submission, and [the last check](regroup-seals-a-copy-that-has-lost-a-chunk.md) asked only for what receipts lead to. Nor did it read the pages that an interrupted seal had stored.

**Fix.** Both are read before the seal, and written again if they are harmed.

**Test.** `tests/simulation/test_lost_results.py::test_a_regrouping_writes_its_copys_contents_again_if_they_are_lost`

**Cost.** A seal that is continued reads the pages that it had stored.
