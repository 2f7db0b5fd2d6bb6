# A worker with a slow link cut off callers that were reading

Scripts: `services/a-slow-uplink-cuts-off-callers-that-are-reading`. State: fixed.

Found by: an independent tester.

**How it showed.** 48 callers each asked a worker for 8 MiB, through 100 Mbit/s. Most were cut off twice, and called it unreachable.

**Cause.** A pool with 64 MiB unsent closed the link of any reply that was 2 s old, however steadily it was being read.

**Fix.** It closes only a link whose peer has acknowledged no byte for 2 s. The kernel's count is used, since our own writes go in bursts of half a megabyte.

Comparing a link with the pool's others was considered. When a pool is full of slow links, it has no quick one to compare them with.

**Test.** `tests/runtime/test_streams.py::test_a_full_pool_cuts_off_only_the_links_that_take_nothing`. The test before it still cuts off real callers that have stopped.

**Cost.** A caller that has stopped is cut off up to half a second later. Slow callers that fill a pool now delay its other calls until they have read their replies. Pings have a pool of their own.
