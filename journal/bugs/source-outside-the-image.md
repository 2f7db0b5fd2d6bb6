# A result that is much smaller than its input missed 1e-6

Scripts: `accuracy/source-outside-the-image`, `accuracy/smooth-model-cancels`, `audit/cancelling-result-misses-1e-6`. State: fixed, but for a limit that has no fix.

Found by: the independent review of commit 30df955.

**How it showed.** With a bright source just outside it, a dirty image was off by 6.6e-6, and an empty field by 2e-4. A smooth
model that the baselines resolve out was predicted to 4e-4. Nothing warned.

**Cause.** The kernel's error is a share of the input, and the plan assumed that the result is about as large.

**Fix.** A plan can now have a fine kernel: 10 by 10 by 9 taps on a grid that is oversampled 2.5, 3 or 4 times, with no rays, since those
err by 1e-8. The planner puts the finest at 4 to 8 times the usual cost on the large presets, so each step decides whether it needs one.

- **A predict** decides when it is submitted (`planning/cancelling.py`). It sums the model directly on about 64 samples, and on the cells around
  each, from which its errors come. If a chunk that it has not read may hold a shorter baseline, it allows for one. It takes the cheapest kernel that their ratio allows. So does `invert --subtract`.
- **An invert** measures, on a sample of what it grids, how bright the sky is wherever it lies (`science/amplitudes.py`). A source makes steady
  fringes and amplitudes, and noise does not. If that is over about 14 times the image's peak, the image is dropped as `coarse-image`, and the next step
  makes it again by a plan that was made at submission. The repeat is an ordinary step, so it is checkpointed and survives faults like any other.
  The dropped step counts only for the progress that had been reported. A run that cleans or self-calibrates judges its dirty image, and keeps the finer plan for its later images, as do its branches.
- **A mean of sub-bands** adds up their errors, and is dropped in the same way if it is too faint for them. Their tiles are in single precision and may have been read already,
  so they stay, and one pass over all the data makes the mean with each sub-band's own weights.
- **A source that is under about half of one sample's noise** is not noticed, and aliased by up to 4.1e-6 among two million samples. So an invert of over
  17,000 samples now has 10 taps, on a grid that is oversampled up to twice along u and v, if there is room. That case is now at 1.4e-7.

The library's `invert` and `predict` do the same. The manifest's `accuracy` is the one that was asked for, or else an estimate of the error, of which the run
then warns. The three scripts now give 4.6e-8, 9.7e-8 and 5.0e-8.

**Test.** `tests/test_cancelling.py` and `tests/coordinator/test_cancelling.py`. One case of the first is expected to fail, and shows the limit.

**Cost.** By the planner's estimates, an invert takes 10% longer on `standin`, 3% on `karoo`, and about 20% on `cored` and `wide`. Submitting an
invert plans twice, which added 0.1 s on `standin`. Submitting a predict reads its model, and the sums took 0.4 s for 8,192 pixels. A predict that needs a fine kernel is refused
if the cluster has no room for it. The estimates err on the safe side, so some runs take a finer kernel that they could have done without.
Plans, manifests, tallies and workflows have new fields, with defaults under which older runs go on as they were.

**Tried and undone.** 1217e6b refused a predict, and failed an invert after its passes, if the estimate said that it would miss. But that estimate is no proof: of the four images that warned in 310 random cases, three were right.
An accepted run of many hours would have been thrown away on its word, and the right answer was no nearer. An independent tester saw it fail an image of uncalibrated data that was right to 3.7e-8 (`right-image-of-raw-data-is-failed`). So such a run completes, and its manifest gives the accuracy that it reached.

**A source that noise hides.** The sums that look for a source also bound one that they do not find: its share of the amplitude is at most
that which would have scored three standard deviations higher. An image's estimated error now counts that bound, times the worst aliasing of the kernel
that was really used. If the estimate misses, the image is repeated with the finer kernel, like any other. Noise alone, of 100 to 3.8e6 samples, was never
repeated, with estimates of 8e-8 to 6e-7. By calculation an image of pure noise is repeated from about 7e7 samples on, since the bound falls only as the
eighth root of the samples that are measured. A wide survey would bound it more tightly, but would cost every run a pass.

**A residual whose model no baseline in it sees.** Its error was judged against the model's samples on all baselines, so it could miss with no warning. If the finest
kernel is too coarse for the long baselines alone, the run now carries that kernel's error in Jy, and holds it against the image's measured peak.

**The limit.**

1. The finest kernel errs by about 1e-11 of the input, so a result under about 1e-5 of it may miss. More oversampling gained nothing, and a wider window for
   the facets made it worse, since the window magnifies the rounding of doubles: at 1e-4 of the flux, 19 bins gave 3.8e-8 and 21 gave 1.5e-7. More digits would only move the
   limit, because a Gaussian that is a little wider cancels by any factor that one likes. The manifest and a warning give the estimate. They do so too if an invert had no room for the
   finest kernel.
2. Both decisions are estimates from samples, and not proofs. In 500 random predicts and 150 random inverts beside sources, none missed 1e-6 without saying so. A solve for gains is
   not judged by itself.

**Review.** An independent review found and fixed three more wrong answers. A branch of a run that had repeated went back to the coarse kernel. A mean of sub-bands was not
judged, and missed by 1.5 times. A predict was off by 3.2e-6 on one short baseline, which lay in a chunk that its probes had not read. It also took the repeat's plan
out of the steps that cannot use it, since a run of 256 sub-bands had come within 13% of the largest record that is accepted.

- **Random cases.** At 079fca2 a differential fuzzer missed in 3 of 12,066 cases (10,960 in one process and 1,106 through a cluster), all of which cancel. Five more, with Briggs weights
  below 1e-30, were refused after their first pass, which has since been [mended](imaging-weights-in-float32.md). Two of the three are now within their accuracy. The third cancels by more than the rounding of its weights allows, which
  is the first gap: it is off by 1.7e-6, and its run warns of 1.5e-6. With the fix, but before the review's changes, there was no miss in 4,737 new cases in one process and 458 through a cluster.
  Of those, 631 were refused before they began or had nothing to image, two had such Briggs weights, and four failed by [a new bug](noise-of-a-tiny-chunk.md).
  With every mean forced to be made from the data, none of 104 images of sub-bands missed.
- **Needless repeats.** The four real observations were never repeated, nor were small versions of seven presets, noise alone, or data with 10% of interference. Data with wholly random phases were,
  since nothing but an image tells them from a source outside.
- **Memory and time.** No plan that fitted the usual grid was refused for the finer one. With 96 dumps of `karoo` on 500 nodes both of an invert's plans fitted, and each took 11 s to make. The whole 400 TB were not planned again.
  Submitting 256 sub-bands of small data took 13 s. The sums for a predict take 0.13 s for 4,096 pixels, and so would take half a minute of CPU time for 65,536.
- **Faults.** A run of sub-bands that repeated was paused, lost its coordinator, and was resumed. It served no dropped image, its finished steps did not change, and its progress never fell. Another was cancelled during its repeat.
  Paused inverts, cleans and self-calibrations of 30df955 and 079fca2 were resumed and verified.
- **Replaced tests.** `test_predict_is_the_adjoint_of_invert` keeps its limit and its cases. It now asks for the usual kernel in both directions, which is what it always tested. `InlineService` makes the finer plans
  as the service does, which checks more and not less.

**A check that the fix blinded.** The campaigns' witness took a run's only stored plan for its own, and recorded nothing if there were several. An invert now stores its finer plans too,
so its progress was no longer compared with its checkpoints. `test_a_seeded_bug_is_caught[progress-from-memory]` failed for that reason. The witness now asks the catalog which plan is in use.
An independent review read that change, and found it stricter, since the witness no longer passes over such runs. Giving the rows of `tests/coordinator/test_cancelling.py` several antennas changed no value or limit.
[The audit](../earlier-audits.md) agrees that the witness's change is sound. It notes that the witness keeps one plan for each run, so it could not judge an image that was repeated, which its data of pure noise do not call for.

**Review of the bound.** An independent review hid a source of 1 Jy in 3 to 8 Jy of noise, 1.05 to 2.6 widths away along the other axis, with 1 to 128 channels, and with either first kernel. The worst of those ten images was off by 2.1e-7, and none warned.
