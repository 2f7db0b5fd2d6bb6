# A thinned self-calibration was never compared with cleaning alone

Scripts: `science/thinned-run-ruins-calibrated-data`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** On data with no errors and a bright source far outside the image, the real sources kept 28 to 40% of their flux, and a false one became the brightest.

**Cause.** Only a whole run without clear errors had a comparison. Thinned runs, runs with clear errors, branches and runs with a starting model had none.

**Fix.** All of them have one. `SelfCalibrator.keep_the_better_image` passes gains whose errors are clear, which leave the sky in place, and whose image keeps the sources of the first model. Otherwise it cleans without gains, before the cycles or after them, and compares the two images. Under a firm limit on reads it does so on the thinned data. [The trial](../no-harm-trial.md) has the random cases, and every miss.

**Test.** `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone`, `tests/workflows/test_comparison.py::test_slight_errors_are_corrected_only_if_that_beats_cleaning_alone`, `tests/workflows/test_comparison.py::test_whatever_is_found_a_run_without_gains_gives_cleaning_alone`

**Cost.** A thinned run of under 1e11 visibilities that finds no clear errors reads all its data 5 to 21 times, where it read them 4 to 13 times. Under a firm limit the comparison takes some passes over the thinned data, which may leave fewer reads for the rest. It exceeds the limit if thinning has had to stop, or if the thinned data are a large part of the whole. Progress stands near its end during a comparison that comes after the cycles.

**Review.** An independent review ran starting models, firm limits and one branch on a cluster, with errors of 0 to 120 degrees. Without a far source, every flux was within 3%. It found that the fix [made thinned runs with slight errors worse](slight-errors-stay-in-the-model.md). A thinned run whose first phases are under 10 degrees now goes through its cycles before the comparison.

A run that also cleaned without gains could store nearly twice what it had reserved, and was charged only when it ended. It now reserves three times the usual images, keeps that reservation until it ends,
and is charged at each step for anything beyond it. The factor comes from a trial and not from a proof: of 600 runs with random findings, half of which needed a new PSF at every turn, none held more than 74% of it.
`test_whatever_is_found_a_run_without_gains_gives_cleaning_alone` checks the reservation at every step. A user near their quota is refused sooner.
