# The model file of a rectangle lacked a part of its starting model

Scripts: `rectangle-crops-a-listed-model`. State: fixed.

Found by: an independent tester of combinations of options.

**How it showed.** `invert --height --subtract LIST --niter` wrote a `-model.fits` whose residual differed from the run's by up to 2.5e-2.

**Cause.** A rectangle is computed in the square around it. A starting model can have flux in the rest of that square, as a list's point between pixels does, and the export cut that off.

**Fix.** A model that has flux outside the rectangle is stored, and so written, as the whole square.

**Test.** `tests/operations/test_residual.py::test_a_model_that_reaches_beyond_a_rectangle_is_given_whole`

**Cost.** Such a model's file is larger than the run's other images. It has the same centre and scale.

The script took the model's file to have the rectangle's height. It now goes by the file's own, and makes the same comparison.
