# A power law over a wide band was predicted from a fit that was known to miss

Scripts: `accuracy/power-law-over-a-wide-band`, `files/wide-band-list`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** An index of -2.5 was 1.2e-4 wrong from 50 to 350 MHz. By reading, spectra were also fitted over whatever band an archive had declared. An independent review then judged each channel by itself, as an image of the faint end would, and found the worst 1.6e-4 wrong for an index of 3 from 10 to 240 MHz.

**Cause.** After 16 terms the last fit was used. A polynomial converges slowly on a power law, even in the logarithm of frequency, and its terms cancel at the faint end. Errors there were judged by the brighter channels' flux. Packing a prediction did the same, and made a channel with a hundredth of its chunk's peak 9.9e-6 wrong.

**Fix.** Every frequency is judged by the list's flux there. If no ordinary polynomial fits, one in the logarithm of frequency is tried, and then one that is multiplied by a power law, which takes out the slope that the sources share, and at last their curvature too. If all miss, the list is refused. The band is that of the channels themselves. A prediction from a model with a spectrum is packed to suit its faintest channel.

In 720 random lists of up to five power laws, straight or curved, over six bands, the worst channel of those accepted was 5e-7 wrong in single precision. Before the curvature was added, 34 were refused, where 83 had been. A source that is itself listed as a polynomial can pass through 0, where no error is small beside its flux. If no fit holds there, errors are judged by the median flux of such sources.

**Test.** `tests/formats/test_source_lists.py::test_a_power_law_is_fitted_over_a_wide_band`, `::test_a_spectrum_is_right_where_it_is_below_a_ten_thousandth_of_its_peak`, `::test_a_spectrum_that_peaks_sharply_is_right_at_both_its_faint_ends`, `tests/transform/test_spectra.py::test_spectra_that_are_no_ordinary_polynomial_are_predicted_too`, `tests/service/test_models.py::test_spectra_are_fitted_over_the_channels_whatever_band_is_declared`, `tests/state/test_packing.py::test_the_faint_end_of_a_steep_spectrum_keeps_its_own_accuracy`

**Cost.** Logarithmic terms are resampled one at a time, which is slower by an amount that was not measured. A model's `terms` have three new fields, `logarithmic`, `index` and `curvature`, which are false or 0 by default. For an observation without contents, every chunk's coordinates are read to find the band. A steep spectrum's prediction packs less well: 84% of its plain size in the case above, where it was 26%.

**Review.** An independent review found that 6 of 400 random lists were refused over 10 to 240 MHz. All peaked sharply, so the terms cancelled at both ends. With the shared curvature none is refused. Of 300 other lists over five bands, those accepted were within 4.3e-7 in every channel, and the 16 that were refused were all for 50 MHz to 15 GHz. Packed predictions kept every channel within 2e-7, down to spectra whose faint end underflows. The test of the faint end has the same tolerance as the expected failure that it replaces, and three more cases.
