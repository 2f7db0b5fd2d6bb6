# The default iterations ran out on a large image, in silence

State: fixed.

**How it showed.** A self-calibration had a million iterations for the whole image. At 65,536 pixels that is 244 a megapixel, where a crowded field needs about 11,000.
With 244, diffuse flux was 19% low, half the catalogue was missing, and nothing warned.

**Fix.** `niter` is now unset by default. A clean with a threshold then has one iteration for each pixel, and one without has a tenth of that, since nothing else ends it.
Images under a megapixel keep the limits that they had. Each round reports whether it ran out of iterations, and a run warns if `--niter` or `--nmiter` ended it above its threshold.

**Other constants.** The rest were read for the same fault, and none gives a wrong answer. A mask at 5 sigma admits the same share of noise at any size. Major cycles
go by the dynamic range, and not by the size. The numbers of directions and of bandpass bins go by the sky and the band. The cap on gains refuses a run, and never cuts one short.

**Test.** `tests/science/test_repeatable.py` and `tests/workflows/test_cycles.py`.
