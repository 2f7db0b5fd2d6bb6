# A run that planned slowly could never be submitted

Scripts: `limits/a-run-that-plans-slowly-cannot-be-submitted`. State: fixed.

Found by: an independent tester.

**How it showed.** A self-calibration in 1,000 bands with 24 lines ended after 150 s with "The service does not answer", and no run was queued.

**Cause.** The client guessed a plan's time from the number of chunks. When that ran out, the service dropped the plan, and the next try began it again. This plan was slow because each band tested all 16,000 channels against every line.

**Fix.** While a request's thread or child process is using the processor, the service sends `102 Processing` twice a second, and each starts the client's timeout again. That covers all its long work, such as seals and verifications.
Work that is paused, or waits for a silent store, sends nothing, so the client still leaves it. Only a band's own channels are now tested against the lines.

**Test.** `tests/client/test_slow_links.py::test_a_plan_is_awaited_for_as_long_as_it_is_being_computed`, and the test after it.

**What stays.** The client asks for these reports in the header Connection, so none is sent through an HTTP proxy, which might take one for the answer. There the guessed and doubled timeouts remain.
