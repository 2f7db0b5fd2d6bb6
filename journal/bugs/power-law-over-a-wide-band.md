# A power law over a wide band was predicted from a fit that was known to miss

Scripts: `accuracy/power-law-over-a-wide-band`, `files/wide-band-list`. State: partly fixed.

**How it showed.** An index of -2.5 was 1.2e-4 wrong from 50 to 350 MHz. By reading, spectra were also fitted over whatever band an archive had declared.

**Cause.** After 16 terms the last fit was used. A polynomial in frequency converges slowly on a power law.

**Fix.** If no ordinary polynomial fits, one in the logarithm of frequency is tried, and the gridders evaluate that. If it misses too, the list is refused. The band is that of the channels themselves.

**Test.** `tests/formats/test_source_lists.py::test_a_power_law_is_fitted_over_a_wide_band`, `tests/transform/test_spectra.py::test_spectra_that_are_no_ordinary_polynomial_are_predicted_too`, `tests/service/test_models.py::test_spectra_are_fitted_over_the_channels_whatever_band_is_declared`

**Cost.** Logarithmic terms are resampled one at a time, which is slower by an amount that was not measured. A model's `terms` have a new field, `logarithmic`, which is false by default. For an observation without contents, every chunk's coordinates are read to find the band.

**Review.** An independent review judged each channel by itself, as an image of the faint end would. An index of -2.5 was 4.0e-6 wrong at the top of 10 to 90 MHz, and 2.2e-6 at the top of 50 to 350 MHz, because terms cancelled there in single precision. Errors are now judged by the flux at each frequency, and logarithmic terms are expanded about the faintest one. The worst channel of six such cases is now 1.6e-7 wrong (`tests/formats/test_source_lists.py::test_the_faint_end_of_a_steep_spectrum_survives_single_precision`). Where the spectra fall below 1e-4 of their peak, or no form passes that test, the error is still held only to 1e-7 of the brighter channels' flux.

**Still open.** The faint end of a spectrum may be accurate only relative to the brighter channels. The worst channel is 1.6e-4 wrong for an index of 3 from 10 to 240 MHz. It is 7.9e-5 wrong for an index of 4 from 10 to 90 MHz, although that spectrum stays above 1e-4 of its peak.
`tests/formats/test_source_lists.py::test_a_spectrum_is_right_where_it_is_below_a_ten_thousandth_of_its_peak` shows it, and is expected to fail.
