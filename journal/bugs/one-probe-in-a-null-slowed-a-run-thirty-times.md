# One probe in a null slowed a run thirty times

**What happened.** `benchmarks.calibrated_pass` timed out on about one seed in four, under the release's code too. Its answers were right.
With seed 586638985, a PSF took 230 ns for each visibility, where the same units take 8 outside the service.

**The cause.** A run that is given a model [chooses its kernel from 64 probes](../checked-predicts.md#residuals). It takes the worst ratio of error to signal over the probes within any radius, from the ninth outwards, since one alone may lie in a null.
But the shortest probes stand for a few samples each, and the first typical one for millions. So that mean was one probe after all. Here it saw 0.2 Jy of a model whose rms is 1.75. The ratio is squared, and so the run took the kernel of 1e-8.
That has no rays, and grids each channel by itself.

**The fix.** A ratio over a part of the probes now counts only if it also holds when no probe has over an eighth of the weight. The ratio over all of them is as it was, and no model gets a finer kernel than before.

| of the same 14 seeds | the usual kernel | rays in double precision | no rays |
|---|---|---|---|
| before | 6 | 5 | 3 |
| now, as with 12 more seeds | 14 | 0 | 0 |

**What is left.** A model that the baselines really resolve out still pays that price. Rays would need steps in double precision and longer filters to reach 1e-8.
