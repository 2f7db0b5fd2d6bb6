# A worker that died while it was starting was replaced only after a minute

Scripts: `audit/worker-that-dies-while-starting`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A gridder was killed, and then its replacement. A tiny run took 63 s, against 2 s after one kill.

**Cause.** The raylet does not watch a process until it has registered, and waits 60 s for that. A shorter wait would kill slow starts.

**Fix.** A supervisor reports how many workers of its roster have no process at all. The coordinator then has that raylet launch so many more, by asking for actors
that do nothing and withdrawing the requests. The raylet gives each new process to the oldest request, which is the worker's. Nothing is killed, and a slow start is left alone.
The same run then took 6 s.

**Test.** `tests/node/test_supervisor.py::test_a_worker_that_dies_while_it_starts_is_soon_replaced`

**Cost.** A node's record gains `failed_starts`, which is 0 by default. The fix relies on the order in which the pinned version of Ray serves requests, which the test checks.
