# On a full link, an ingest stalled and filled the store with duplicates

Scripts: `python -m tests.faults.slow_links`. State: fixed.

Found by: an independent review of commit 111f88ec.

**How it showed.** With links of 160 Mbit/s, 16 of 24 requests had been accepted after two minutes, and the store held 99 uploads.

**Cause.** The client and the API both repeated uploads that were merely waiting for the link, and Ceph kept every attempt.

**Fix.** A transfer is late only beside others that have finished, stripes wait for the link in their own process, and an attempt that loses deletes itself. [The journal](../full-links.md) has each step's figures and the costs.

**Test.** `test_uploads_that_a_full_link_makes_slow_are_sent_only_once` and the next test in `tests/client/test_connection.py`.
`test_an_object_that_is_put_twice_is_stored_once` and the next in `tests/store/test_ceph_store.py`. The test of ranges there had expected the stripes of both its puts, and now expects those of one.

**Review.** An independent review found two faults in the client's fix, and mended both.

A process's first upload of 25 MB, sent to a frozen node, took 27.1 s where 111f88ec took 2.0. The client now asks for a sign of life from the start, and took 2.3 s.
That did not bring the stall back: at 80 Mbit/s with four uploads a sender, all 24 requests were accepted in 81 s, the links carried 3.0 GB, and the store held 24 uploads. Each figure is of one run.

The request for a sign of life also skipped the check that a local cluster's port is still its owner's. Its connection stayed in the pool, so the next request could have sent the token to another user.
The tests are `test_a_silent_node_is_noticed_however_large_the_first_upload` and the next.
