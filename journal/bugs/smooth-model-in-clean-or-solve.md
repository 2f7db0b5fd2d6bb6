# Cleaning and solving subtracted a resolved model with too coarse a kernel

Scripts: `smooth-model-in-clean-or-solve`, `hopeless-model-is-subtracted-silently`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With a smooth model whose dirty image was 9e-5 of its flux, the first residual of `invert --subtract --niter` was off by 1.5e-5, and so was that of a solve. Beside a bright source outside the image, a solve's was off by 1.2e-6. Nothing warned.

**Cause.** [The choice of a finer kernel](source-outside-the-image.md) had reached only a predict and a plain invert.

**Fix.** Every run that begins with a model chooses its kernel by it, and so does a branch. A solve's residual bounds its own error and is repeated if it misses, like any other image. The script's worst error is now 7.5e-8.

**Test.** `tests/coordinator/test_cancelling.py::test_any_residual_takes_the_kernel_that_its_model_needs` and `::test_the_residual_of_a_solve_is_repeated_if_it_misses`

**Cost.** Submitting those runs reads the model. One that needs a fine kernel is several times as slow, and a solve with a residual is planned twice.

**Review.** An independent tester found that a model which [even the finest kernel misses](source-outside-the-image.md) was subtracted with a manifest that said 1e-6. The manifest now has the estimate for the prediction, and the run warns. That errs on the safe side where the data are far brighter than the model's visibilities.
