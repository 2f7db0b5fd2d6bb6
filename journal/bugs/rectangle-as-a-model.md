# A rectangular dirty image was predicted with the hidden pixels around it

Scripts: `accuracy/rectangle-as-a-model`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `predict --model RUN` differed by 180% from the prediction of the image that the run showed.

**Cause.** The whole square is stored, and all of it was read as the model.

**Fix.** Such a run is refused as a model. Runs that have cleaned are not affected.

**Test.** `tests/test_spectra.py::test_a_dirty_image_that_is_not_square_is_no_model`

**Cost.** To predict such an image, give its pixels in a file or an array.
