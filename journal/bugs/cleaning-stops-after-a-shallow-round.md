# Cleaning stopped after two rounds, at 500 times the noise

State: fixed.

Found by: `benchmarks/edge_points.py`, as seed 904374, which had not been traced.

**How it showed.** A clean with `--auto-threshold 1` called itself converged after two major cycles, with an error of 521 sigmas and no warning. Seed 931045 did the same without a mask, at 253.

**Cause.** An automatic threshold is final once the noise has stopped falling. Here the first round [took grating lobes for sources](bright-point-near-the-edge.md), and their sidelobes were higher than those that it had removed. So the noise had not fallen, although the next round would lower it by 40%.

**Fix.** A round shows that the noise has settled only if it went down to within twice its automatic threshold, or began within twice the thermal noise. If the thermal noise is unknown, any round still does.

**Test.** `tests/science/test_convergence.py::test_a_first_round_that_raises_the_noise_does_not_end_the_clean`

**Cost.** Data whose errors keep the residual far above the thermal noise may take one more major cycle.
