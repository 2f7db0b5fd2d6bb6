# A model whose fainter sources were a pixel out lost its sound gains

State: fixed. It was in no release. Found by: an independent tester.

**How it showed.** Twenty-four antennas had 150 degrees of error. `--model` had all six sources, with the five fainter ones 0.4 beams out. The run gave up its gains, and its image was empty, where 6f4d27a4 has 0.98 of the flux. That happened on five skies of eleven.

**Cause.** [A fix](a-faded-source-moves-the-sky.md) refused gains if the image was a quarter fainter at the model's pixels than one pixel away. Under a beam of less than 3.5 pixels, any source that is a pixel out is so.

**Fix.** That measure now only denies that the model confirms the image, so the run compares it with cleaning alone. It no longer decides the comparison. Catalogues that are a pixel out are far commoner than bright sources that have faded.

**Test.** `test_a_model_whose_fainter_sources_are_a_pixel_out_vouches_for_its_gains`, in `tests/science/test_ghosts.py`. The tester's sky again has 0.98 of its flux, at 1.07 times the noise.

**Cost.** A faded source can again shift the sky if the errors hide the model's other sources from the image without gains. Measuring the offset in beams might keep both, and was not tried.
