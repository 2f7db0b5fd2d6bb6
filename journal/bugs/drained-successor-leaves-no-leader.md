# Two drains left no node that could lead

Scripts: `drained-successor-leaves-no-leader`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** The leader was drained, and then its only successor, before the hand-over had ended. Both were accepted without `--force`, and no run could start once they had been stopped.

**Cause.** Only a drain of the present leader asked whether another could lead.

**Fix.** A drain of any node that may lead asks that.

**Test.** `tests/service/test_drains.py::test_the_only_successor_of_a_leader_that_is_being_drained_is_not_drained`

**Cost.** None.
