# Adding a night changed the deep field's fluxes and spectra

State: fixed, if three sources are bright enough to vote. Found by: an independent tester.

**How it showed.** A self-calibrated night that was 30% too bright raised every flux by 15%. A source that rose from 20 to 28 Jy dimmed all the others to 0.86. A night with a wider band than the model's ended with indices of 0.00 for -0.70. Each image was good.

**Cause.** A self-calibration keeps its data's scale, and nothing compared the nights. `--no-normalise` fitted the whole model, which one source may rule, at every frequency, even where the model had never been fitted.

**Fix.** A night is tied to [the scale that most sources agree on](../what-gains-state.md#the-flux-scale), in the band where the model holds. That page has what was tried in vain.

**Test.** `test_the_field_keeps_the_flux_scale_of_its_first_night`, `test_a_source_that_varies_has_its_mean_and_leaves_the_others` and `test_a_wider_night_keeps_its_spectra`, in `tests/uses/test_nights.py`.

**Cost.** A rescaled night takes two more sweeps over each chunk, which were not timed. A solve with `--no-normalise` is refused far beyond a run's band.

**Limits.** A solve's votes are its directions and the rest of the sky, so one without `--directions` still takes the whole model's scale. With fewer than three votes, a change of scale cannot be told from a source that varies. A solve with `--no-normalise` takes its model's scale, so that model must have been cleaned deeply.

## The first fix dimmed a night that joined a shallow field

State: fixed. No release has it. Found by: an independent review.

**How it showed.** A field of 0.6 to 1.5 Jy sources was cleaned to 0.15 Jy. A sound, self-calibrated night was called 1.155 times too bright, and the deep image had 0.933 of the true fluxes, and was good. With faint sources and `--auto-threshold 3`, it had 0.978.

**Cause.** The two models were compared. Each source lacks what the clean left in the residual, so they all agreed on a false ratio.

**Fix.** Both models are restored with the field's beam, their residuals are added, and the peaks are compared. Both cases now give 1.000. A residual has its own run's beam and band, so a tenth of the difference between the two runs' uncleaned shares is added to what a ratio must exceed. That tenth is a judgement, and was not measured. A source must now be compact by its fitted Gaussian too, since a blob that was hardly cleaned has few components.

**Tried in vain.** The sum of the components plus the residual was 3.5% too high for points between pixels, whose components lie off their peaks. A night that was 1.3 times too bright was measured as 1.254.

**Test.** `test_a_field_that_was_not_cleaned_to_the_noise_has_its_true_scale` and `test_blobs_that_were_hardly_cleaned_are_not_taken_for_points`, in `tests/uses/test_nights.py`.

**Cost.** Admitting the job also reads both residuals about up to 32 sources, which was not timed.
