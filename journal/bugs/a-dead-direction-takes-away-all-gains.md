# A direction with no solutions took away all of an H5parm's gains

State: fixed. No release has it.

**How it showed.** An independent review flagged every solution of one direction of eight, as a solver does when a patch is too faint. `predict --gains` then applied no gains at all, and did not say so. `invert --gains` failed, and blamed the pixel scale.

**Cause.** A gain that is flagged in [one direction](../regions.md) is flagged in all, and a predict leaves such samples as the model has them. Here that was every sample, even if the direction had no pixel of the image.

**Fix.** The file is refused as it is uploaded, with the name of that direction.

**Test.** `tests/uses/test_regional_gains.py::test_a_direction_that_has_no_solution_at_all_is_refused`

**Since then.** A direction that was mostly flagged still took most of the gains from a predict. A predict now keeps each direction's flags to itself: `test_a_mostly_flagged_direction_leaves_the_others_their_gains_in_a_predict`. An image still leaves such samples out everywhere, which costs noise, and keeps one PSF exact.
