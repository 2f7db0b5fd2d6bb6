# The default iterations ran out on a large image, in silence

State: fixed.

**How it showed.** A self-calibration had a million iterations for the whole image. At 65,536 pixels that is 244 a megapixel, where a crowded field needs about 11,000.
With 244, diffuse flux was 19% low, half the catalogue was missing, and nothing warned.

**Fix.** `niter` is now unset by default. A clean with a threshold then has one iteration for each pixel, and one without has a tenth of that, since nothing else ends it.
Images under a megapixel keep the limits that they had. Each round reports whether it ran out of iterations, and a run warns if `--niter` or `--nmiter` ended it above its threshold.

**Other constants.** The rest were read for the same fault, and none gives a wrong answer. A mask at 5 sigma admits the same share of noise at any size. Major cycles
go by the dynamic range, and not by the size. The numbers of directions and of bandpass bins go by the sky and the band. The cap on gains refuses a run, and never cuts one short.

**Test.** `tests/science/test_repeatable.py` and `tests/workflows/test_cycles.py`.

**Review.** An independent review found two silences. With `--auto-threshold 5 --nmiter 2`, the last round reached a threshold that sidelobes had set, and left a source of 100 times the thermal noise with no warning.
The warning now goes by the peak and the noise that are left. And a cycle with no iterations left counted as converged, so the final clean was skipped, with its own iterations unspent and a peak of 14 sigmas. It now runs, and warns if it runs out too.
`test_so_does_one_whose_automatic_threshold_was_still_set_by_sidelobes` and `test_a_cycle_that_ran_out_of_iterations_has_not_reached_the_noise` failed before. None of 41 self-calibrations of 128 pixels with default settings gave either warning.
