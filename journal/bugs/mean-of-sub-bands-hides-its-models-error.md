# The mean of sub-bands claimed 1e-6 where each sub-band admitted more

Scripts: `mean-of-sub-bands-hides-its-models-error`. State: fixed.

Found by: a lead of an independent tester of the core.

**How it showed.** With `--subtract` of a model that even the finest kernel misses, and `--channels-out 2`, each sub-band's manifest gave the estimated error, but that of the mean said 1e-6.

**Cause.** The mean's estimate left out the error of the prediction.

**Fix.** It is included, as it is for any other image.

**Test.** `tests/coordinator/test_cancelling.py::test_a_mean_of_sub_bands_admits_the_error_of_their_model`.

**Cost.** None.
