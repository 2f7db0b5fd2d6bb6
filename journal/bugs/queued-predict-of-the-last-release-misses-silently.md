# A predict that the last release had accepted was not checked

Script: `queued-predict-of-the-last-release-misses-silently`. State: fixed.

Found by: an independent review of [the checked predicts](../checked-predicts.md).

**How it showed.** A predict of opposite sources was queued under 61a1122a and carried out after the upgrade. It was off by 1.1e-5, with no warning.

**Cause.** Its stored workflow had only the old forecast, and a predict never began again.

**Fix.** A predict of format 4 that has no chunk yet is planned again from its request. Any other predict of an earlier version goes on, but its result is held when its pass ends.
A worker then estimates its error in Jy, as for a new predict, and measures up to 256 of its chunks. If the kernel was fine enough, the run completes with the chunks that it had. Otherwise it drops them, says so, and begins again with a checked plan.

To begin every such predict again would have been simpler, but would throw away sound work. To decide at the upgrade, by the chunks so far, would miss the short baselines that show an extended model's size, which are written last.

**Test.** `tests/coordinator/test_cancelling.py::test_a_predict_that_goes_on_with_an_earlier_workflow`, and `tests/service/test_late_planning.py::test_a_predict_of_format_4_is_planned_again_unless_it_has_chunks`.

**Cost.** One more reading of the model. The estimate is cautious, so a run may begin again although it was just within 1e-6. Until such a run has been checked, its chunks are only as right as 61a1122a made them.
