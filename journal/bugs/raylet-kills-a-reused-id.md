# A raylet could kill another program that had taken a dead worker's id

Scripts: `raylet-kills-a-reused-process-id`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** In a private namespace of process ids, a group's leader that took a worker's id within 0.2 s of its death got SIGKILL. That probably does not explain the test worker that once died with no traceback, since it was an old process. The review found no other kill by an id that could have been reused.

**Cause.** Ray gives each worker a process group, and kills that group by its id shortly after the worker has gone.

**Fix.** That is switched off. A worker's children have groups of their own, and end with their parent.

**Test.** `tests/node/test_local.py::test_no_worker_has_a_process_group_that_a_raylet_would_kill_by_its_id`

**Cost.** None.
