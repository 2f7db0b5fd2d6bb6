# An image of one band ignored how its weights were spread in frequency

Scripts: `science/beam-of-flat-model`, `science/spectral-model-in-one-band`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With the top 40% of a band flagged and `--spectral-terms 1`, corrected fluxes were up to 45% too high, and a source of 1.523 Jy in a model with a spectrum was restored as 1.077.
**Cause.** Only sub-bands recorded the moments of their weights. Without them the beam was taken at the middle frequency, and the model was averaged evenly.
**Fix.** Every invert keeps those moments in its tally, for pieces of the band whose edges differ by at most a quarter, and the image records them. The model's mean comes from them. The beam is averaged by Gauss's quadrature over each piece or sub-band. An image from before this fix is taken to have even weights.
**Test.** `tests/test_primary_beam.py::test_a_shifted_flagged_set_is_corrected_with_a_flat_model`, `tests/test_primary_beam.py::test_a_few_frequencies_stand_for_a_band` and `tests/operations/test_residual.py::test_one_band_restores_a_spectrum_by_the_imaging_weights`
**Cost.** Each invert sums its weights by channel, which was not timed. An image's record has a new field, with a default.
