# With a wrong model and true errors, a dimmed image was called good

State: fixed. 6f4d27a4 has it.

Found by: an independent review.

**How it showed.** Forty antennas had 35 degrees of phase error, and one source in `--model` was 30 times too bright. The gains were rejected. The image had 0.67 of the true fluxes, and was good.

**Cause.** [A run whose model misled it](a-wrong-model-passes-for-errors-of-gain.md) gave no warning of uncorrected errors, whether or not the data had any.

**Fix.** Such a run solves once more, against the model of cleaning alone, in the step `gains-check`. Those gains are never applied, and the warning follows from them. That case now reports 32 degrees, and is doubtful. If no read is left, the model is empty or most of the gains are flagged, the run says that its errors are unmeasured, and is doubtful. So does one that an earlier release began, since its steps must stay as they were.

Making every misled run doubtful was not chosen, since it would again doubt a right image of perfect data.

**Trial.** The drawn skies had 10 to 270 antennas, and a model with one source 15 to 100 times too bright, or with a false one.

| true degrees | measured | warned |
|---|---|---|
| 0 | 0.0 | never |
| 3 | 1.2 to 3.0 | never |
| 15 | 12 to 16 | always |
| 35 | 28 and 32 | always |
| 60 | 53 and 60 | always |

**Test.** In `tests/science/test_large_arrays.py`: `test_a_misled_run_measures_its_errors_against_its_own_model` and `test_a_run_whose_wrong_model_hid_its_errors_is_not_good`.

**Cost.** A misled run makes one more pass over the data on which it was judged.

**Not covered.** If a wrong model's gains merely show no benefit, the warning still comes from them, and four right images of that trial were doubtful for it. A true model sees errors that a faint sky's own model cannot, so those runs are not measured again.
