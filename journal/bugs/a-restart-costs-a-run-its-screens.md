# A self-calibration that is submitted while a node restarts gets no screens

State: open.

Found by: an independent tester.

**How it shows.** A cluster has a node whose gridders lack the memory for screens, and a larger one. With both up, a run of 100 antennas behind an ionosphere solved for screens, and ended at the thermal noise with a good image.
Submitted while the larger node was stopped or killed, it was accepted at once without screens, where it should have been told to try again. The node was back after 25 s.
The run ended at 1.14 times the noise, its sources had lost 4% of their peaks, and its warning blamed the cluster's memory.

**Cause.** `_with_any_screens` in `admission/workflows/selfcal.py` catches the lack of memory. So the first try of `build_submission`, for the live nodes alone, succeeds, and the whole cluster is never tried.
`quick_submission` waits for a restarting node only if the model was made flat. By the code, the same holds for a run that is planned later, and for a dynamic spectrum's finest kernel. Neither was tried.

**What is wanted.** One rule for all that a plan gives up for lack of memory: only on the last set of workers, and never while a node restarts.

**Test.** `tests/service/test_screens_during_a_restart.py`, which is expected to fail.
