# Phase centres that nearly agreed were taken to be the same

Scripts: `accuracy/nearly-the-same-centre`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A model that was centred 0.009 pixel from its data was predicted 2.3e-2 wrong. Two observations 0.0009 pixel apart were imaged 2.3e-4 wrong.

**Cause.** Differences within a tolerance were dropped.

**Fix.** A model is stored with its own centre. A predict or a solve shifts the data to it, and observations that are imaged together are shifted to the first. Where an image was asked for at the phase centre, the model is refused, with the `--centre` that would do.

**Test.** `tests/service/test_models.py::test_data_are_shifted_to_a_model_that_is_all_but_centred_on_them`, `tests/service/test_models.py::test_observations_with_nearly_the_same_centre_are_shifted_to_the_first`

**Cost.** Such runs cost what `--centre` does. Subtracting a model that is off centre by more than 5e-8 pixel, and by more than the rounding to 12 digits, needs `--centre`.

**Review.** An independent review subtracted WSClean's FITS models from the four real sets, and none was refused. But a model of 0.02 arcsecond pixels whose header gave the phase centre in CASA's 13 digits was refused as off centre. A header that is exactly the phase centre rounded to 12 to 15 digits is now taken to mean it (`tests/service/test_models.py::test_a_header_that_rounds_the_phase_centre_is_taken_to_mean_it`). After a solve whose data were shifted unasked, an export with peeling and outliers wrote the same values and flags as after one with `--centre`.
