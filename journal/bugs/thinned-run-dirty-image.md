# A thinned self-calibration gave the dirty image of its sample as that of the data

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** `sky-dirty.fits` had only the sample's visibilities, and so several times the noise and other sidelobes than `sky-psf.fits`. A branch copied it, even one that was not thinned itself.

**Cause.** The cycles begin from the sample's dirty image, and that step had the name `dirty`.

**Fix.** That step is now `thin-dirty`, and `dirty` is always of all the data. It comes first, and chooses the kernel. Under a limit of less than 7 reads there is no room for it, so the run has no `dirty`, and the command says that it writes none. A branch never copies a sample's image under that name. Runs that an earlier version began were [mended later](earlier-runs-sample-as-dirty.md).

**Test.** `tests/test_thinning.py::test_its_dirty_image_is_of_all_the_data_too`, which was an expected failure, and `tests/science/test_no_harm.py::test_only_an_image_of_all_the_data_is_called_the_dirty_image`.

The run in `tests/test_thinning.py` had the default limit of 6 reads. It now asks for 7, since its four dumps would otherwise be [thinned less](thinned-run-loses-diffuse-flux.md). Its bounds on reading are the old ones, apart from exactly one read for this image.
An independent review found that this left the default strategy untested under faults, so every test there now runs with both. The default's bounds are what it now costs, and are wider than the old ones: a sample of 34% and not 20%, 7.7 reads and not 6, and 1.34 reads of the weights and not 1.3.

**Cost.** One more read of the visibilities. If gains flag samples, there is also one more of the weights, since the PSF of all the data is now first made without gains.
