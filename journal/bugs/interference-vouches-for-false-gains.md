# Rejected interference vouched for gains that had absorbed a line

Scripts: none. State: fixed.

Found by: [tracing the flux of lines and flares](../flux-of-lines-and-flares.md).

**How it showed.** Seed 910295 has no errors of gain, loud interference, and a resolved line in one of its four channels. The run kept gains that had absorbed a quarter of the line. Its error was 20.6 sigmas, and 1.3 without the interference.

**Cause.** Beside a line that the survey missed, gains must halve the residual of cleaning alone. But that clean kept the interference, and the calibrated one rejected it, so any gains would have passed.

**Fix.** If the sky may vary, the interference is first left out of cleaning alone too, as it already was in a run that gave up its gains. The run now keeps 99% of the line, with an error of 1.3.

**Cost.** The first 113 skies with interference from seed 910200 were run again. Eleven made the further clean, which took up to 10 more reads. Besides 910295, four gave up gains that they did not need, and none gave up gains that it did. No other error changed by over 1.3%.

**Test.** `tests/science/test_no_harm.py::test_rejected_interference_does_not_vouch_for_gains_that_absorb_a_line`.
