# A restart at submission flattened a following clean

Script: `restart-at-submission-flattens-a-following-clean`. State: fixed.

Found by: an independent review of [the one admission](../one-admission.md), which had caused it.

**How it showed.** One of two nodes was restarting when a following clean was submitted, and was back before the seal. The model was flat, with 1.8 times the residual.

**Cause.** The run was planned for the one node that had accepted it. The present cluster was tried only if nothing fitted that.

**Fix.** It is also tried for a spectrum before a model is left flat. So a run is flattened only if nodes are missing both when it is submitted and when it is planned, and it then warns.

**Test.** `tests/service/test_late_planning.py::test_nor_do_nodes_that_were_restarting_when_it_was_accepted`

**Cost.** Such a run is planned twice.
