# Paging gives a run twice if it ends between two pages

State: open.

Found by: an independent tester of 6f4d27a4.

**How it shows.** Three runs were queued, and the first was cancelled after a page of two. The next page had it again. The Python client drops the repeat.

**Cause.** The pages walk the queue and then the history, and the cursor does not say when the walk began. No fix has been tried yet.

**Test.** `tests/service/test_listing.py::test_a_run_that_ends_between_two_pages_comes_once` is expected to fail.
