# Refining onto a fainter flux scale subtracted a source outside the image many times over

Scripts: `refining-on-a-fainter-scale-oversubtracts`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A sound chain with a source outside the image was refined once, with `normalise=False`, against the true model times 0.1. The image was then wrong by 104% of its peak, and at 0.01 by 1199%.
Normalising a chain that had not been normalised left 24%. Nothing warned.

**Cause.** The pass that [measures the model's scale](refinement-depends-on-model-scale.md) fitted the model together with the sources outside. Those are on the data's scale already, so they pulled the result towards 1.
The gains then took up the rest of the factor. The sources' fluxes are measured on data that the old gains correct, and they followed only the part that had been measured.

**Fix.** That pass still subtracts the directions, but fits the model alone. If either table is not normalised, the sources outside now follow the whole change of the antennas' common amplitude, in the fast terms and the smooth part of the bandpass.
That covers the spectrum too, which was 20% wrong after one pass if the data had an index of -0.7 and the model had none. The directions inside the image and the statistic `scale` follow a table that is normalised for the first time.
Every case of the script now misses by under 0.1%, as its controls do. Nothing changes in a self-calibration whose cycles are all normalised.

**Test.** `tests/operations/test_refine.py::test_sources_outside_follow_gains_that_take_the_scale_of_another_model`, which now has four scales and a stricter limit, and the two after it.

**Cost.** A step's solver has the new field `only_measures`.
