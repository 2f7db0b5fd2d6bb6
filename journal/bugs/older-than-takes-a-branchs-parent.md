# `delete --older-than` deleted the parent of a branch that it kept

Scripts: `older-than-takes-a-branchs-parent`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** After `selfcal --from RUN:1`, a deletion by an age between the two runs deleted the parent, though the documents say that a run stays while a remaining one has used its images or gains.

**Cause.** [The list of settings that name another run](older-than-takes-a-used-run.md) lacked `parent`, which is an object and not an id.

**Fix.** A branch's parent counts as used. No other field of a request names a run.

**Test.** `tests/cli/test_wrong_clocks.py::test_an_old_run_stays_while_a_run_that_used_its_results_does[parent]`.

**Cost.** None.
