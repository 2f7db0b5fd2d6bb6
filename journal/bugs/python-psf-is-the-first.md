# In a notebook, a self-calibration's `psf` was not that of its image

Scripts: `python-psf-is-the-first`, `first-psf-cannot-be-read`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** After a `selfcal` that flagged a dead antenna, the `psf` that Python gave still had that antenna, and differed by 0.21 from the command's.

**Cause.** Only the command turned the name `psf` into the last PSF.

**Fix.** A notebook's `Run.image` does too. `Client` and HTTP name steps, and the guide now says how to find the last.

**Test.** `tests/test_selfcal.py::test_the_psf_and_the_beam_are_of_the_samples_that_the_gains_leave`

**Cost.** None.

**Tried and undone.** 7ace31a had the service turn the name. The step `psf` then gave one image while its run was going, and another afterwards, which broke the promise that a finished step never changes. The script reads the step by its name, and so still sees the first PSF. It is wrong to ask for anything else.
