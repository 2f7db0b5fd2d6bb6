# One slow clock got a new observation deleted as old

Scripts: `audit/slow-clock-gets-new-data-deleted`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A node whose clock was 40 days slow sealed an observation, and `delete --older-than 30d --with-observations` deleted it seconds later.

**Cause.** Observations, models and ended runs were dated by whichever node wrote them, and the command compared that with its own machine's clock.

**Fix.** They are dated by `cluster_time`, which is never earlier than the upper median of the clocks in the nodes' reports. The command's time is never more than a minute later than their lower median. An observation is dated again when it is sealed. A cluster that has only ever had one node has no other clock to go by.

**Test.** `tests/cli/test_wrong_clocks.py::test_no_one_clock_gets_new_data_deleted`

**Cost.** Opening or sealing an observation, beginning a model and ending a run each read the nodes' reports. While one of two nodes has a slow clock, `--older-than` deletes less than it might.
