# The noise was measured on an image that had been cleaned below it

Script: `cubes/noise-map-is-far-too-low-after-a-deep-clean`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After cleans to 2 and to 0.3 times the noise, the product `noise` was 0.72 and 0.12 of the truth. The catalogue's `noise`, its errors, its threshold and a mosaic's weights had the same fault.

**Cause.** Each component that is fitted to noise lowers the residual everywhere, through its sidelobes. Leaving out the restored pixels does not undo that.

**Fix.** Restoring works out one figure, `least_noise` in `science/noise_map.py`, and all four use it through one function. If any round went below 3 times the noise, it is the thermal noise.
The last residual pass measures that in differences between neighbouring visibilities, where a model cancels. Sky that the model lacks can raise that estimate, so it is taken as no more than the noise from before the first deep round.
Where the data give no thermal noise, it is interpolated between the residuals on either side of that depth. A mosaic scales it to its own beam. Runs of format 4 have their thermal noise on record, so their maps and mosaics are mended too, but not their stored catalogues.

Two other ways were weighed and not built. A pass that images the data less only the bright components needs a rule for faint, extended emission, whose sidelobes it would put back. Ending a round at 3 times the noise costs a major cycle, and changes what the options of cleaning mean.

**What remains.** Noise that is above the thermal one, such as that from errors of calibration, can still be cleaned down. The estimate then stops at the thermal noise.

**Test.** `tests/mosaics/test_mosaics.py::test_a_clean_that_fits_the_noise_lowers_no_estimate_of_it`, the test of the catalogue before it, which was expected to fail, and `tests/science/test_least_noise.py`.

**Cost.** A deep clean lists fewer faint sources, since 5 times the noise is now higher. A restored image has the new statistic `least_noise`.
