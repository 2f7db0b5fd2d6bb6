# Something killed a new head during the full suite

State: open. It was seen once, and not traced.

**How it showed.** `test_workers_outlive_the_head_and_its_redis[redis-SIGSTOP]` failed in a full run. The heir's new head got SIGKILL 1.2 s after it had started, while it was still logging normally.
The cluster then did as it should, and began a further epoch with new workers. The test demands the old ones.

**What we ruled out.** The heir's supervisor did not stop it, since it logged the end as unexpected. The kernel logged no kill for memory, and 37 GB were free a minute later.

**The suspect.** The suite takes about 3,000 process and thread ids a second, and this machine has 32,768, so an id is used again after 11 s. A signal that is sent by a stale id can then reach any process of another test.
`Nodes.supervisor`, `Site.processes` and the audit's `family` in the tests all make a process from an id that may be stale. In 70 s of the same run, a trace of every `kill(pid, SIGKILL)` showed none from Ray or Ceph, and only two to an id that had gone, both from one worker of pytest.
The new schedule runs more clusters at once, which would make this likelier.
