# `delete --older-than` deleted the run or the model that a remaining run went on from

Scripts: `upgrade/older-than-takes-a-continued-model`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A clean and a model that newer runs had been given with `--continue` were deleted for good. A model could also be deleted under a queued run whose provisional plan did not read it.

**Cause.** A run's inputs were listed in several places. The command's list lacked `continue_from`, and the queue's guard knew only the objects that the run's present plan read.

**Fix.** `data/run_inputs.py` is the one list of the fields by which a request names a model or a run. The command, the queue's guard and admission by a sample all read it.
It is applied to the stored request, so it also protects the inputs of runs that earlier versions accepted.

**Test.** `tests/state/test_run_inputs.py`, whose first test fails if any request gains a field that holds an id and is not listed.

**Cost.** A deletion reads the records of the queued runs, as well as their tickets.
