# A predict that the last release had accepted was not checked

Script: `queued-predict-of-the-last-release-misses-silently`. State: partly fixed.

Found by: an independent review of [the checked predicts](../checked-predicts.md).

**How it showed.** A predict of opposite sources was queued under 61a1122a and carried out after the upgrade. It was off by 1.1e-5, with no warning.

**Cause.** Its stored workflow had only the old forecast, and a predict never began again.

**Fix.** A predict of format 4 that has no chunk yet is planned again from its request.

**What remains.** One that has chunks goes on with its old kernel, since a chunk that could be read must not change, and its earlier receipts have no sizes to check. If its model partly cancels, submit it again.

**Test.** `tests/service/test_late_planning.py::test_a_predict_of_format_4_is_planned_again_unless_it_has_chunks`. `tests/coordinator/test_cancelling.py::test_a_predict_that_goes_on_with_its_workflow_of_format_4` is expected to fail.

**Cost.** One more planning of such a run.
