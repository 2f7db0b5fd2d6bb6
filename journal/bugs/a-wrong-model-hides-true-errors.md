# With a wrong model and true errors, a dimmed image is called good

State: open. 6f4d27a4 does the same.

Found by: an independent review.

**How it shows.** Forty antennas had 35 degrees of phase error, and one source in `--model` was 30 times too bright. The gains were rejected. The image had 0.67 of the true fluxes, and was good.

**Cause.** [A run whose model misled it](a-wrong-model-passes-for-errors-of-gain.md) gives no warning of uncorrected errors, whether or not the data have any. It should say that it could not measure them, or measure them against its cleaned model. Neither has been tried.

**Test.** `tests/science/test_large_arrays.py::test_a_run_whose_wrong_model_hid_its_errors_is_not_good` is expected to fail.
