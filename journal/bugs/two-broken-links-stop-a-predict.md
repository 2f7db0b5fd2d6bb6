# Two broken links stopped a predict

Scripts: `second-look/two-broken-links-stop-a-predict`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Among four working nodes, a predict and a residual pass stood at 0% after 400 s.

**Cause.** Every gridder sat out, but no host had the complaints of half of them.

**Fix.** When no gridder would be left, the host with the most complaints gives up its facets.

**Test.** `tests/scheduler/test_schedules.py::TestWaitingEnds::test_a_host_steps_aside_if_every_gridder_sits_out`

**Cost.** None.
