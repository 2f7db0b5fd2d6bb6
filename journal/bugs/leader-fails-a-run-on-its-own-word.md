# An error of the leader's machine, or one slow node, failed a sound run

Scripts: none. State: fixed.

Found by: the project's simulation of faults.

**How it showed.** In the simulation, a run failed when its leader ran out of files, memory or threads, or found damage in a part of an object.
A clean failed when a round of minor cycles passed its deadline on one node of two.

**Cause.** The coordinator failed a run for any error in its own part of a step, except damage to a whole object. The deadline was reported as bad input, which is never tried again.

**Fix.** After such an error the coordinator records the failure in the catalog, and its node gives way if another can lead. The run fails if a second leader fails too,
or after six tries on the first. No node is set aside for this. A round that passes its deadline is judged like any other failure of a facet.

**Test.** In `tests/simulation/test_second_opinions.py`: `test_an_error_of_the_leaders_machine_fails_no_run`, `test_a_run_that_fails_on_every_leader_fails`
and `test_minor_cycles_are_too_slow_only_if_they_are_on_two_nodes`. The first replaces an expected failure, and plays the same story.

**Cost.** A run that causes such an error itself costs one change of leader, which restarts other runs' minor cycles. A clean that is too slow everywhere fails after four tries of 30 minutes, and not one.
The catalog's `standing` gains `failed_steps` and `gives_way`, which are empty by default.
