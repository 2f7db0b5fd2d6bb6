# Four outside kills failed a healthy clean

Scripts: `cluster/four-kills-fail-a-clean`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The process that cleans a facet was killed four times in one round, among other processes. The run failed with "Facet 0 fails every time".

**Cause.** A facet's failures were simply counted, whether they were exceptions or deaths.

**Fix.** A facet is now tried by the same rules as a unit. A crash of its process counts only from the third, on enough nodes, after rests, and while no other worker dies.
Six kills that struck nothing but that process still failed the run. So the fork server now says how each child ended, and a kill from outside only sends the next try elsewhere.
A kill counts as a crash if the kernel has killed anything for want of memory meanwhile, since the work may have caused that.

Ray does not say how a whole worker ended, so its supervisor asks the kernel through a descriptor of the process. It counts the kills that were neither its own nor for want of memory. Whenever a node's count rises, the coordinator excuses all the deaths so far.
Before Linux 6.15 only a parent or a tracer can learn that, and the parent is the raylet. There each worker starts an idle thread that takes no signals, and its supervisor traces only that.
A parent of our own between the raylet and each worker would serve too, but it could itself be killed, and everything that finds workers would have to change.
Planning had the opposite fault: it took every death of its process for the node's, so a request that crashed it waited for ever. Three crashes in a row, each on up to three nodes, now fail the run, and kills do not.

**What remains.** If an older kernel also forbids a process to trace its descendants, a killer that strikes a worker in each of a run's tries alone, and never in the rests between, is still taken for a crash. [A later fix](a-run-is-blamed-for-retirements.md) replaced the count of kills by a list of crashes, and mended SIGTERM.
We did not take every death that leaves no trace for an outside kill, since Ray's own fatal errors would then be retried for ever.

**Test.** `tests/simulation/test_sick_nodes.py::test_outside_kills_of_the_process_that_cleans_fail_no_run` and the test after it. `tests/test_killable.py` tells real kills from real crashes. The next test aims its kills at a whole worker, and `tests/node/test_crashes.py` tells those from crashes, in both ways. The tracing was tried only on a new kernel that gave an old version, under which the tests of supervisors, local clusters and short campaigns pass too.

**Cost.** From its third death in a row, a facet rests for up to a few minutes before it is cleaned again. A run whose cleaning or workers some program always kills, on every node, is tried until it is cancelled.
Before Linux 6.15, a debugger cannot attach to that one thread of a worker, which may stop one that wants them all.
