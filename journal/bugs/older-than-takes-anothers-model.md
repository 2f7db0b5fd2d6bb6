# `delete --older-than` took the model of another's run

Scripts: `older-than-takes-anothers-model`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** Two people used the cluster's token under their own names. One's deletion by age took the model that the other had uploaded for a run.

**Cause.** An upload with that token belongs to `cluster`, which counts as everyone who holds it.

**Fix.** A model is kept while any run that used it is, as an observation already was.

**Test.** `tests/cli/test_wrong_clocks.py::test_an_old_model_stays_while_a_run_that_used_it_does`

**Cost.** None.
