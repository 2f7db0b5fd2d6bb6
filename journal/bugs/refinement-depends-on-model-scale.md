# Refining spoilt sound gains if the model was too bright

Scripts: `refinement-depends-on-model-scale`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With the true sky times 4 as the model, `solve --refine 4` left corrected data 0.22 Jy from the sky, where the noise was 0.07. At 10 times every antenna was flagged as dead.

**Cause.** A refinement works on the data minus the model. The misfit of the scale counted as noise, so sound gains were shrunk towards 1, and all antennas seemed to have less than no power.
The bandpass, the outliers and the fluxes of the directions had the same fault.

**Fix.** Each pass of a `solve` measures the data's scale over the model, and the next multiplies the model by it. A residual image is still of the model as it was given.
A pass that cannot know the scale, as in self-calibration, no longer counts its misfit as noise, and divides it out even if it is under a half. No antenna is newly weak if the typical one is lost in the noise.
At first that also [took back earlier flags](refining-unflags-dead-antennas.md).

Models from 0.01 to 1,000 times the sky now give a `solve` the same gains. A `selfcal --model` at 0.01, 1.3, 2, 4, 10 and 20 times ended with its residual at the noise.

**Test.** `tests/operations/test_refine.py::test_a_solve_gives_the_same_chain_on_any_scale_of_its_model`, `test_a_bright_model_of_unknown_scale_is_not_taken_for_noise`

**Cost.** A step's solver has the new field `scale`. With this fix and [the one before](directions-that-hold-the-whole-model.md), seeds 1000 to 1119 of `benchmarks.no_harm` had 2 cases of harm, where they had 3.
The image's error changed by over 2% in five. It fell in four, and in seed 1116 it rose from 36 to 49 times the noise, against 108 for cleaning alone.

**The passes that had no scale.** The sums cannot tell all of a large misfit from noise, so a pass that did not know the scale still shrank gains if the model was over about ten times too bright.
Those were the first pass of `client.solve(..., gains=RUN)`, and the early passes of `selfcal --model`. Every solve now reports the data's `brightness` over its model, and no pass is kept that was far from it.

- Refining another run's gains begins with a pass that only measures it, and repeats that while the model is far too bright. It is a refinement, since a plain solve would not see through delays that the given gains correct.
  Gains that are not normalised then take up the factor, and the sources outside the image follow them, though [at first not for a faint model](refining-on-a-fainter-scale-oversubtracts.md).
- Self-calibration refines its first gains on that scale if it is under a fifth, and then cleans from an empty model. The given one still vouches for the gains.
  With a model 1,000 times too bright, the image's error fell from 3.4 to 0.96 times the noise, and the worst flux error from 1.7% to 0.15%.

Their tests are `test_refining_another_runs_gains_against_a_far_brighter_model_keeps_them` and the two after it, and `tests/science/test_no_harm.py::test_a_starting_model_that_is_far_too_bright_does_no_harm`.
The first of these used to be expected to fail on a single step, and now runs the workflow, with the same limit.

Refining another run's gains costs one more read, or up to three, and its workflow has the new field `measures_scale`.
A self-calibration loses whatever a far too bright model knew beyond the data, such as flux that the baselines resolve out. Rescaling the model would keep that, but needs a new operation.
With `--no-normalise` in any cycle, the model sets the flux scale, and self-calibration keeps it as before.
