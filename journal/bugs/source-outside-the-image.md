# A result that is much smaller than its input missed 1e-6

Scripts: `accuracy/source-outside-the-image`, `accuracy/smooth-model-cancels`, `audit/cancelling-result-misses-1e-6`. State: partly fixed.

**How it showed.** With a bright source just outside it, a dirty image was off by 6.6e-6, and an empty field by 2e-4. A smooth
model that the baselines resolve out was predicted to 4e-4. Nothing warned.

**Cause.** The kernel's error is a share of the input, and the plan assumed that the result is about as large.

**Fix.** A plan can now have a fine kernel: 10 by 10 by 9 taps on a grid that is oversampled 2.5, 3 or 4 times, with no rays, since those
err by 1e-8. The planner puts the finest at 4 to 8 times the usual cost on the large presets, so each step decides whether it needs one.

- **A predict** decides when it is submitted (`planning/cancelling.py`). It sums the model directly on about 64 samples, and on the cells around
  each, from which its errors come. It takes the cheapest kernel that their ratio allows. So does `invert --subtract`.
- **An invert** measures, on a sample of what it grids, how bright the sky is wherever it lies (`science/amplitudes.py`). A source makes steady
  fringes and amplitudes, and noise does not. If that is over about 14 times the image's peak, the image is dropped as `coarse-image`, and the next step
  makes it again by a plan that was made at submission. The repeat is an ordinary step, so it is checkpointed and survives faults like any other.
  The dropped step counts only for the progress that had been reported. A run that cleans or self-calibrates judges its dirty image, and keeps the finer plan for its later images.
- **A source that is under about half of one sample's noise** is not noticed, and aliased by up to 4.1e-6 among two million samples. So an invert of over
  17,000 samples now has 10 taps, on a grid that is oversampled up to twice along u and v, if there is room. That case is now at 1.4e-7.

The library's `invert` and `predict` do the same. The manifest's `accuracy` is the one that was asked for, or else an estimate of the error, of which the run
then warns. The three scripts now give 4.6e-8, 9.7e-8 and 5.0e-8.

**Test.** `tests/test_cancelling.py` and `tests/coordinator/test_cancelling.py`. Two cases of the first are expected to fail, and show what is left.

**Cost.** By the planner's estimates, an invert takes 10% longer on `standin`, 3% on `karoo`, and about 20% on `cored` and `wide`. Submitting an
invert plans twice, which added 0.1 s on `standin`. Submitting a predict reads its model, and the sums took 0.4 s for 8,192 pixels. A predict that needs a fine kernel is refused
if the cluster has no room for it. The estimates err on the safe side, so some runs take a finer kernel that they could have done without.
Plans, manifests, tallies and workflows have new fields, with defaults under which older runs go on as they were.

**Why it stays open.** Three gaps remain.

1. The finest kernel errs by about 1e-11 of the input, so a result under about 1e-5 of it may miss. More oversampling gained nothing, and a wider window for
   the facets made it worse, since the window magnifies the rounding of doubles: at 1e-4 of the flux, 19 bins gave 3.8e-8 and 21 gave 1.5e-7. More digits would only move the
   limit, because a Gaussian that is a little wider cancels by any factor that one likes. The manifest and a warning give the estimate. They do so too if an invert had no room for the
   finest kernel, or if its image is below the rounding of its imaging weights, gains or phase shift in single precision.
2. A source that noise hides can still alias by more than 1e-6, with no warning, if the image holds nothing above its noise. By the kernel's error, that needs some hundred million
   samples, or workers with no room for the finer grid. Only an image of the sky around the field could tell such data from pure noise, and every run would have to make it.
   This was not shown to be impossible, only to cost several times each run.
3. Both decisions are estimates from samples, and not proofs. In 500 random predicts and 150 random inverts beside sources, none missed 1e-6 without saying so. A mean of sub-bands and
   a solve for gains are not judged by themselves.
