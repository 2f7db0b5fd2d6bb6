# Two drains at once could leave no node to work

Scripts: `two-drains-leave-nobody`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** Both nodes of a cluster were drained at the same moment, without `--force`. Both requests were accepted in 18 of 20 tries.

**Cause.** Each judged the cluster as it had read it, and committed without checking for a new drain.

**Fix.** Every new drain writes one key, and commits only if that is as it was before the cluster was read. Otherwise it is judged again.

**Test.** `tests/service/test_drains.py::test_of_two_drains_at_once_that_would_leave_nobody_one_is_refused`

**Cost.** The catalog gains the key `last-drain`.
