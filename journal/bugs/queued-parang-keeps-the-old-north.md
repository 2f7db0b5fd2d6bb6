# An invert with `--parang` that 61a1122a had accepted kept the old north

Scripts: `queued-parang-keeps-the-old-north`, `half-done-parang-mixes-two-poles`. State: fixed.

Found by: an independent tester of the record of requests.

**How it showed.** A run with `--parang --centre` was queued at the upgrade, and completed 4.8% wrong with no warning. One of two distant nights that was partly done mixed both versions' angles, and was off by 1.8e-5.

**Cause.** Every plain invert of format 4 without gains went on with its stored workflow, although the turning of Q and U has changed since.

**Fix.** Such a run begins again if it has `--parang`. So does [one with `--subtract`](begun-residual-keeps-its-old-kernel.md), since models are now read otherwise, and their kernel is chosen more safely.
For the same reason, [the check of an earlier predict](queued-predict-of-the-last-release-misses-silently.md) also finds its model afresh, and the run begins again if that differs.

**Test.** `tests/state/test_beginning_again.py::test_an_invert_of_format_4_begins_again_if_it_has_a_model_or_is_turned`

**Cost.** A run with `--parang` loses its saved work at the upgrade.
