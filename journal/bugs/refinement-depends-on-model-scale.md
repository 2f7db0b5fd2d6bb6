# Refining spoilt sound gains if the model was too bright

Scripts: `refinement-depends-on-model-scale`. State: partly fixed.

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

**What is left.** The sums cannot tell all of a large misfit from noise. So a pass that does not know the scale still shrinks gains if the model is over about ten times too bright.
That is the first pass of `client.solve(..., gains=RUN)`, and the early passes of `selfcal --model`, which at 30 times ended at 6.4 times the noise, and warned.
Both could begin with a plain solve for the scale, and self-calibration could then rescale its model.
`test_refining_another_runs_gains_against_a_far_brighter_model_keeps_them` is expected to fail.
