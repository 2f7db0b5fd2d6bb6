# One sick node failed runs that the others could have finished

Scripts: `cluster/one-bad-node-convicts-a-unit`, `cluster/one-full-disk-fails-cleaning`, `cluster/one-short-node-fails-every-run`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** One node misread, had a full temporary folder, or killed its facet worker. Every try was on that node, and the run was failed as one that "fails every time".

**Cause.** Failures were counted by unit, by facet and by run, but never by node. A sick node fails at once, so it was always the idlest or the emptiest, and got the next try too.

**Fix.** `scheduler/failures/` keeps one record of failures by node, and the trials of units, facets and runs all ask it whether enough nodes agree.
Work that has failed avoids its node. Only work that then succeeds elsewhere counts against a node, so a faulty run gets none set aside.
`skyfacet nodes` names a node that is set aside, with its error. [The architecture](../../docs/architecture.md#sick-nodes) gives the rules.

**Test.** In `tests/simulation/test_sick_nodes.py`: `test_a_sick_node_fails_no_run_and_is_set_aside`, `test_a_sick_node_convicts_nothing_while_the_only_other_is_away`
and `test_a_faulty_run_fails_and_gets_no_node_set_aside`. The rules have `tests/scheduler/test_failing_nodes.py`.
`python -m tests.simulation --sick` adds unequal nodes and faults that never heal, and `tests/simulation/test_simulation.py::test_a_bug_of_blame_is_caught` puts the old bugs back.
Seeds 730001 to 730004, one for each setting of `--by-kind`, gave 29,847 faults, 819 complete runs and one violation, which is [now fixed](one-bad-read-discards-checkpoints.md).
After that fix, 4,000 faults with seed 730005 and `--sick misreads` gave none. The simulation has no store that is nearly full among these faults.

**Cost.** A faulty run fails later, and up to ten minutes later if the only other node is down. A node that is set aside is idle for two minutes to an hour after it has been mended, unless it is restarted.
The catalog's `standing` and each item of `GET /nodes` gain `set_aside`, which is empty by default.

**Review.** An independent review tried several runs that must take turns on the sound nodes, sickness that comes and goes, a faulty run beside a link that never heals,
and workers that pass their memory cap on one node or on all. The fix held, and these cases are now in `tests/simulation/test_second_opinions.py`.
Two verdicts [still rested on one node's word](leader-fails-a-run-on-its-own-word.md), and have been fixed. No existing test had been loosened.
