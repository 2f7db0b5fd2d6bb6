# Tiny or huge weights spoilt gains, or failed a self-calibration

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** With sources of a mJy and weights of 8e-37, the data that `solve --refine 2` corrected differed by 6e-3 from those with weights of 1, and by 2e-5 after a plain solve. With weights of 7e-43 every gain was flagged. Weights of 1e37 failed a self-calibration with a `LinAlgError`. At 8e-31 the difference was only 2e-7.

**Cause.** A solve sums weights times squared fluxes in single precision, which underflowed or overflowed. So did the test of whether a burst is too bright to be a gain.

**Fix.** If the mean weight is beyond 2^-50 or 2^50, a solve multiplies every weight by the power of two that brings it within those. That is exact, and only relative weights matter. The test of a burst uses double precision. The corrected data of both kinds of solve are now the very same for weights from 2^-140 to 2^126.

**Test.** `tests/science/test_weights.py::test_self_calibration_does_not_depend_on_the_scale_of_the_weights`

**Cost.** A solve's settings have the new field `weight_scale`, which is 1 for usual data and in the runs that an earlier version began.

**What is left.** The scale is one for all the data. It would not help an interval whose weights are some 1e-35 of the mean.
