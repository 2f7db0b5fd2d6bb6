# Adding a night changed the deep field's fluxes and spectra

State: fixed, if three sources are bright enough to vote. Found by: an independent tester.

**How it showed.** A self-calibrated night that was 30% too bright raised every flux by 15%. A source that rose from 20 to 28 Jy dimmed all the others to 0.86. A night with a wider band than the model's ended with indices of 0.00 for -0.70. Each image was good.

**Cause.** A self-calibration keeps its data's scale, and nothing compared the nights. `--no-normalise` fitted the whole model, which one source may rule, at every frequency, even where the model had never been fitted.

**Fix.** A night is tied to [the scale that most sources agree on](../what-gains-state.md#the-flux-scale), in the band where the model holds. That page has what was tried in vain.

**Test.** `test_the_field_keeps_the_flux_scale_of_its_first_night`, `test_a_source_that_varies_has_its_mean_and_leaves_the_others` and `test_a_wider_night_keeps_its_spectra`, in `tests/uses/test_nights.py`.

**Cost.** A rescaled night takes two more sweeps over each chunk, which were not timed. A solve with `--no-normalise` is refused far beyond a run's band.

**Limits.** A solve's votes are its directions and the rest of the sky, so one without `--directions` still takes the whole model's scale. With fewer than three votes, a change of scale cannot be told from a source that varies.
