# Four outside kills failed a healthy clean

Scripts: `cluster/four-kills-fail-a-clean`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The process that cleans a facet was killed four times in one round, among other processes. The run failed with "Facet 0 fails every time".

**Cause.** A facet's failures were simply counted, whether they were exceptions or deaths.

**Fix.** A facet is now tried by the same rules as a unit. A crash of its process counts only from the third, on enough nodes, after rests, and while no other worker dies.
Six kills that struck nothing but that process still failed the run. So the fork server now says how each child ended, and a kill from outside only sends the next try elsewhere.
A kill counts as a crash if the kernel has killed anything for want of memory meanwhile, since the work may have caused that.
Ray does not tell the coordinator how a whole worker ended. A killer that strikes a worker in each of a run's tries alone, and never in the rests between, is therefore still taken for a crash.

**Test.** `tests/simulation/test_sick_nodes.py::test_outside_kills_of_the_process_that_cleans_fail_no_run` and the test after it. `tests/test_killable.py` tells real kills from real crashes. The next test, of kills that are aimed at a whole worker, is expected to fail.

**Cost.** From its third death in a row, a facet rests for up to a few minutes before it is cleaned again. A run whose cleaning some program always kills, on every node, is tried until it is cancelled.
