# A large cluster's coordinator was killed at every start

Scripts: none. State: fixed.

Found by: a rehearsal of the true run.

**How it showed.** Its supervisor saw no heartbeat for 15 s after a pass began, and each successor fared alike.

**Cause.** The first round of units was handed out in one turn of the event loop.

**Fix.** [Its work is paced](../pacing.md).

**Test.** `tests/coordinator/test_large_cluster.py::test_a_first_round_of_16_seconds_does_not_stop_the_heartbeat`
