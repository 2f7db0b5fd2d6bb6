# A residual missed 1e-6 if the samples that saw its model were not in the image

Scripts: `resolved-model-with-short-baselines-left-out`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** `invert --subtract` of a smooth model was off by 9.5e-6, with no warning, if its short baselines were flagged or beneath `--min-uv`. So was a sub-band that did not see the model, by 8.8e-6.

**Cause.** [The kernel was chosen](smooth-model-in-clean-or-solve.md) by probes of all the coordinates. The short ones saw the whole flux, so the result did not seem to cancel.

**Fix.** For an image, the kernel must also suffice if all the samples within any radius are left out. That needs no knowledge of flags, gains, weights, limits or sub-bands. The script's worst error is now 3.1e-9.

**Test.** `tests/coordinator/test_cancelling.py::test_a_residual_is_right_though_the_baselines_that_see_its_model_are_flagged`.

**Cost.** A run that begins with a smooth model, with next to no compact flux, takes a finer kernel even if its short baselines are in the image. It is then several times as slow, and needs more memory.

The warning that even the finest kernel misses still goes by all the coordinates, or it would be given for right images. That case was a part of [the known limit](source-outside-the-image.md), and `test_a_residual_that_misses_warns_though_the_baselines_that_see_its_model_are_flagged` was expected to fail.
