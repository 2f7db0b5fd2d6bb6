# Two runs of one self-calibration differed by several sigma

State: fixed.

[Its entry](../repeatable-cleaning.md) has the cause, the options, the test, and what the fix cannot promise.

**Review.** An independent review ran `benchmarks.selfcal demo --kill --seed 3` once, unchanged, at 2b86302d, which has the survey and the antennas' levels. Four nodes had three kills, and the images differed by 1.2e-7 sigma.
A sky with a line, a far source and interference had the same steps on one facet as on four with a sixth of the gridders' memory. Those images differed by 0.07 sigma at most.
