# A power law over a wide band was predicted from a fit that was known to miss

Scripts: `accuracy/power-law-over-a-wide-band`, `files/wide-band-list`. State: fixed.

**How it showed.** An index of -2.5 was 1.2e-4 wrong from 50 to 350 MHz. By reading, spectra were also fitted over whatever band an archive had declared.

**Cause.** After 16 terms the last fit was used. A polynomial in frequency converges slowly on a power law.

**Fix.** If no ordinary polynomial fits, one in the logarithm of frequency is tried, and the gridders evaluate that. If it misses too, the list is refused. The band is that of the channels themselves.

**Test.** `tests/formats/test_source_lists.py::test_a_power_law_is_fitted_over_a_wide_band`, `tests/transform/test_spectra.py::test_spectra_that_are_no_ordinary_polynomial_are_predicted_too`, `tests/service/test_models.py::test_spectra_are_fitted_over_the_channels_whatever_band_is_declared`

**Cost.** Logarithmic terms are resampled one at a time, which is slower by an amount that was not measured. A model's `terms` have a new field, `logarithmic`, which is false by default. For an observation without contents, every chunk's coordinates are read to find the band.
