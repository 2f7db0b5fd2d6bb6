# A common beam dimmed points that were not cleaned

Script: `common-beam-dims-points-in-a-dirty-cube`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** On an array with a dense core, a flat point of 1 Jy had 0.84 to 1.00 Jy in the planes of a dirty cube with `--common-beam`. Mosaics smooth in the same way.

**Cause.** Smoothing was scaled by the ratio of two Gaussians' areas. That is right for a restored component, but what is not cleaned has the PSF's shape.

**Fix.** The residual, which in a dirty image is everything, is divided by the peak of the PSF after the same smoothing. Cubes and mosaics share `smoothed_peak`. A mosaic leaves the residual of a cleaned cube with `--fit-order` unscaled, since that still has the continuum.

**Test.** In `tests/mosaics/test_points.py`, `test_a_common_beam_keeps_the_height_of_a_point_that_is_not_restored` and its like for a mosaic. The audit's own formula for a mosaic of dirty images had the same mistake, and now divides by its own smoothed PSF, with the same tolerances.

**Cost.** The noise of a smoothed plane rises with its points. Each plane's PSF and residual are read once more.
