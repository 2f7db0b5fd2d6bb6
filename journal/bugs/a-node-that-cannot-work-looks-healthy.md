# A node that answered pings, but could not work, stopped every run

Scripts: `cluster/one-stalled-scratch-disk-stops-every-run`, `cluster/purged-scratch-files-stop-the-nodes`, `cluster/lost-worker-sockets-hang-runs`, `cluster/leader-that-reaches-no-router-keeps-the-lead`. State: fixed.

Found by: an independent tester.

**How it showed.** With one scratch disk frozen, its plain files or sockets deleted, or the leader's calls to the routers dropped, no run completed. Every node was shown alive, and the runs gave no reason.

**Cause.** Each sign of health stood for something that work does not use. A thread renewed the lease while the supervisor's loop hung. Pings used old connections, while work needed new ones. A node counted as joined once Ray's head knew it, though calls do not go through Ray.
And every process wrote its log from the thread that had something to say, so a hung disk or a full pipe stopped that thread.

**Fix.**

| what work needs | how it is proved | if that fails |
|---|---|---|
| a supervisor that is at work | its loop must report within twenty steps of the election, which are 10 s | the node neither renews nor claims the lease, and is set aside. After 15 s more its workers are retired, unless most nodes are alike |
| the keys and Redis's settings | they are compared with what was written, each second | they are written again, and no process is lost |
| a disk that takes writes | a small file is written | the node is set aside, and a leader gives way to a sound node |
| the sockets | the supervisor connects to each worker, and looks for the raylet's | that process is replaced, and no work is blamed |
| the leader's way to the workers | most nodes must have a facet worker that answers | it gives way after 20 s |
| the log | nothing needs it | another thread writes each line, and only the latest thousand wait |

A leader that gives way waits twice as long the next time. That doubling used to end at its first fit moment, which every term begins with if the fault takes seconds to find. It now ends only after a whole such wait.

Whatever the cause, a pass that has not advanced for a minute, beyond three times its longest unit, has `waiting` with the code `stalled`, what it waits for, and for how long. Minor cycles get ten minutes.

**What remains.** The coordinator says that, so a run says nothing new while there is no coordinator, or between two passes.

**Tried in vain.** Nothing was tried and dropped. Starting the node afresh when a key is missing was the smaller change, but a nightly purge would then cost every run its unsaved work on all nodes at once.

**Test.** `tests/simulation/test_stuck_nodes.py`, and `--sick "has a disk that hangs"` in random episodes. `tests/node/test_scratch.py`; `test_workers_start_and_are_called_after_the_scratch_folders_are_purged` on real nodes; and the last test of `tests/test_logs.py`.

**Cost.** A line of the log starts a thread. A node whose scratch disk is full gets work only if no other can take it, though it might have done some. No limit on the silence of a dead machine has changed.
