# Idle connections to a node's relay took its workers away

Scripts: `security/idle-connections-kill-the-node`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With 600 idle connections a stranger used up the supervisor's files.

**Cause.** The relay had no limit, and the supervisor kept the usual soft limit of 1,024 files.

**Fix.** The supervisor raises its limit, and the relay keeps at most 2,000 connections, on half of those files. Beyond that it
closes half of them: other users' first, and then those that the head has never answered.

**Test.** `tests/service/test_fair_turns.py::test_idle_connections_to_the_relay_are_closed_before_one_that_works`

**Cost.** None.
