# Something killed a new head during the full suite

State: the likely causes are fixed. It was seen once, and never traced.

**How it showed.** `test_workers_outlive_the_head_and_its_redis[redis-SIGSTOP]` failed in a full run. The heir's new head got SIGKILL 1.2 s after it had started, while it was still logging normally.
The cluster then did as it should, and began a further epoch with new workers. The test demands the old ones.

**What we ruled out.** The heir's supervisor did not stop it, since it logged the end as unexpected. The kernel logged no kill for memory, and 37 GB were free a minute later.

**The suspect.** The suite takes about 3,000 process and thread ids a second, and this machine has 32,768, so an id is used again after 11 s. A signal that is sent by a stale id can then reach any process of another test.
`Nodes.supervisor`, `Site.processes` and the audit's `family` in the tests all make a process from an id that may be stale. In 70 s of the same run, a trace of every `kill(pid, SIGKILL)` showed none from Ray or Ceph, and only two to an id that had gone, both from one worker of pytest.
The new schedule runs more clusters at once, which would make this likelier.

**What we found.** Every signal in the product and the tests was read for an id that could be stale. `kill` takes a thread's id too, so any of the 3,000 a second will do.

| where | how the id went stale | now |
|---|---|---|
| `Nodes.supervisor`, and so `Nodes.processes` | a killed supervisor's report counts as live for 15 s, which is longer than ids take to come round. Callers then killed that process's children by role, such as a head | the process must be older than the report |
| the audit's `family` | it was called on commands and clusters that had been waited for, and on ids from `nodes --json` | a child that was waited for has no family, and a node must descend from the audit's own cluster |
| `Site.processes`, and a test that stops Ceph's daemons | launchers that had ended; a bare id | the same rule; psutil's check of identity |
| the supervisor's kill of a retired worker | only if the supervisor was paused between listing the raylet's children and the kill | the process must still be that raylet's child |

The product's other kills are of its own children, whose ids stay theirs until it waits for them. Ray's raylet also signals workers by id, which we cannot change.

**Test.** `tests/node/test_reused_ids.py`. It shows that the guards hold, and not that one of these was the cause.
