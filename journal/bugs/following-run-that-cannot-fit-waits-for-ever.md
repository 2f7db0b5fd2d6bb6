# A following run that could never fit waited for ever

Script: `audit/following-run-that-cannot-fit-waits-for-ever`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** An image of 32,768 pixels was accepted on one small node, and after the seal it was planned again and again. By reading, any error in planning was also retried for ever, and the guard on the size of a run's record was skipped.

**Cause.** Nothing was checked before the seal. After it, every lack of memory was taken for a node that was away, since nothing said which nodes there should be.

**Fix.** A following run is refused at once if its image does not fit with a single sample. At the seal it is planned for [the cluster that accepted it](../one-admission.md), so a lack of memory is final, and it fails with what would be enough.
The record's size is checked then too. An error that three tries in a row raise, each on up to three nodes, fails the run unless it is of a kind that a sick node raises.

**Test.** `tests/service/test_late_planning.py`

**Cost.** Such a run no longer waits for an operator to add memory after the seal, and must be submitted again. One that format 4 accepted has no record of its cluster, and still waits.
