# A pause made the estimate of the thermal noise several times too low

Scripts: `cluster/pause-spoils-thermal-noise`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After one pause, a residual pass with uniform weights gave a `thermal_noise` of a quarter of the true one. Preemption and a change of leader did the same, also to `rejected_fraction`.
**Cause.** Each unit's sums went to the coordinator, which held them only in memory. A resumed pass had those of the later units alone, and units are unlike regions of the uv plane.
**Fix.** The sums are part of each chunk's tally, so ledgers and checkpoints count them exactly once. The path through the coordinator is gone. A pass that resumes from a checkpoint without the sums gives neither figure.
**Test.** `tests/operations/test_residual.py::test_checkpoints_hold_the_noise_of_the_units_that_they_cover`
**Cost.** A tally has a new field, with a default. In a residual pass it adds two small histograms to each message and checkpoint.
