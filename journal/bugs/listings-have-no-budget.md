# One user's listings took gigabytes of an API and of etcd

Scripts: `security/listings-have-no-budget`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Sixteen listings of 1,000 large records grew the API and etcd by about 5 GB.

**Cause.** Each request read and worded all the records for itself.

**Fix.** A process makes one listing of observations, and one of all runs, at a time. All who waited meanwhile share the next, so
no answer is stale. Counting a quota was already one at a time for each user.

**Test.** `tests/service/test_fair_turns.py::test_requests_that_wait_for_a_listing_share_the_next_one`

**Cost.** A listing may wait for the one before it.
