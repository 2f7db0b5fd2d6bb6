# A thinned self-calibration could store one image more than it had reserved

Scripts: none. State: fixed.

Found by: the project's own tests.

**How it showed.** The random test of thinned runs failed now and then, with 84 bytes stored of 80 reserved.

**Cause.** The last step of each kind in a cycle is kept, with its whole major cycle. The PSF of all the data is such a step, so it kept a model and a residual that nothing needed.

**Fix.** A PSF stays without its major cycle.

**Test.** `tests/workflows/test_thinning.py::test_the_psf_of_all_the_data_stays_without_the_images_of_its_major_cycle`

**Cost.** None.
