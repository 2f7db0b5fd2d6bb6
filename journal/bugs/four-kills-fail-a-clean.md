# Four outside kills failed a healthy clean

Scripts: `cluster/four-kills-fail-a-clean`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The process that cleans a facet was killed four times in one round, among other processes. The run failed with "Facet 0 fails every time".

**Cause.** A facet's failures were simply counted, whether they were exceptions or deaths.

**Fix.** A facet is now tried by the same `Trials` as a unit. The death of its process counts only from the third, on enough nodes, after rests, and while no other worker dies.
A killer that strikes nothing but that one facet's process, six times and on enough nodes, still cannot be told from a crash.

**Test.** `tests/simulation/test_sick_nodes.py::test_outside_kills_of_the_process_that_cleans_fail_no_run`

**Cost.** From its third death in a row, a facet rests for up to a few minutes before it is cleaned again.
