# In Python and HTTP, a self-calibration's `psf` was not that of its image

Scripts: `python-psf-is-the-first`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** After a `selfcal` that flagged a dead antenna, `client.image(run, "psf")` still had that antenna, and differed by 0.21 from `export --product psf`.

**Cause.** Only the command turned the name `psf` into the last PSF.

**Fix.** The service does so, where it resolves every product's name, and so for earlier runs too. The command's own rule is gone.

**Test.** `tests/test_selfcal.py::test_the_psf_and_the_beam_are_of_the_samples_that_the_gains_leave`. It used to read the first PSF under that name, to show that flags had changed it. It now reads that from a run with no flags.

**Cost.** The first PSF of such a run can no longer be read once its image is being restored. A plain `invert --make-psf` gives the same.
