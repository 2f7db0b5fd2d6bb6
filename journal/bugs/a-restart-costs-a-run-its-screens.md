# A self-calibration that is submitted while a node restarts gets no screens

State: fixed.

Found by: an independent tester.

**How it showed.** A cluster has a node whose gridders lack the memory for screens, and a larger one. With both up, a run of 100 antennas behind an ionosphere solved for screens, and ended at the thermal noise with a good image.
Submitted while the larger node was stopped or killed, it was accepted at once without screens, where it should have been told to try again. The node was back after 25 s.
The run ended at 1.14 times the noise, its sources had lost 4% of their peaks, and its warning blamed the cluster's memory.

**Cause.** `_with_any_screens` in `admission/workflows/selfcal.py` catches the lack of memory. So the first try of `build_submission`, for the live nodes alone, succeeds, and the whole cluster is never tried.
`quick_submission` waits for a restarting node only if the model was made flat. By the code, the same holds for a run that is planned later, and for a dynamic spectrum's finest kernel. Neither was tried.

**Fix.** A plan that gives up screens or a spectrum is taken only if no set of workers has room for them, and never while a node restarts. The same test decides when a vast or following run is planned late.

**Cost.** A cluster of mixed memory plans such a run once for each set of workers.

**Not done.** A dynamic spectrum's kernel was not looked into.

**Test.** `tests/service/test_screens_during_a_restart.py`.
