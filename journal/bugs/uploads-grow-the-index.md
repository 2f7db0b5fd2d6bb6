# One user's unfinished uploads can fill etcd through the index

State: open.

Found by: an independent tester of 6f4d27a4.

**How it shows.** 11,827 uploads of one pixel put 462 MiB in etcd within ten minutes, and another user was refused.

**Cause.** Each unfinished upload or ingest has a name in the one record of all owners' totals, which every commit of the index writes whole. No fix has been tried yet.

**Test.** `tests/service/test_listing.py::test_unfinished_uploads_do_not_grow_the_record_that_all_users_share` is expected to fail.
