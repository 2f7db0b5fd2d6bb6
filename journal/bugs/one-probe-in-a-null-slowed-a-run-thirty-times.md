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

**Every pixel has since been compared,** at 6f4d27a4 with `--set dumps=1 --set channels=2000 --set size=2048`, on one node. The reference was ducc0's image, at 1e-10, of the benchmark's own expected residuals.
The error's rms is 3.3e-10 Jy and its peak 6.6e-8, where the model's dirty image has 4.8e-3 and 0.94. So the error is 7e-8 in both norms, and the image is right.
On that same image the spot check gives 4.4e-6 with the pixels that it draws for 16 facets, and 1.2e-7 with those for four. With 400 other draws it passed 1e-6 five times. So the false alarm is the check's, which is unchanged. It should also draw pixels by the model's power.

**What is left.** A model that the baselines really resolve out still pays that price. Rays would need steps in double precision and longer filters to reach 1e-8.
