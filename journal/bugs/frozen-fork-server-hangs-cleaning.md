# One frozen fork server stopped every clean

Scripts: `frozen-fork-server-hangs-cleaning`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** A facet worker's fork server was stopped by a signal. Every clean with a facet on that node then waited for ever, with no warning, and a cancel did not free its thread.

**Cause.** Nothing watched that process, and a call blocked while sending its work, before its deadline was first looked at.

**Fix.** A new child says that it is there. If none does within 30 s, the fork server is killed and the call fails as if the child had died. Sending and receiving are under the call's deadline too.

**Test.** `tests/test_killable.py::test_a_frozen_fork_server_is_replaced` and the test after it.

**Cost.** A fork server whose imports take over 30 s is killed too, and each successor is allowed twice as long.
