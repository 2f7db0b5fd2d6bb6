# One probe in a null slowed a run thirty times

State: fixed.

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

On 32 cores that seed's steps now take 21 s in all, like the others'.

**The benchmark still rejects that seed,** with an error of 3.8e-6. That is its estimate of the L2 error from 48 pixels. One of them missed by 1.5e-8 Jy, beside a peak of 0.94, and none lay on the model's peaks, so it put the model's rms at 7e-4.
We predicted the same model on a twentieth of those samples, and imaged its error at every pixel. The model's rms was 4.7e-3, and the L2 error 7e-8. That pixel was among the worst 0.01%, and erred alike at 31a3362e3 with ten taps.
So we take the image to be right, although we did not check all the pixels of the run itself. The check is unchanged. It should also draw pixels by the model's power.

**What is left.** A model that the baselines really resolve out still pays that price. Rays would need steps in double precision and longer filters to reach 1e-8.
