# An export kept interference if the solve's model had another scale

Scripts: `files/export-keeps-interference-if-the-model-has-another-scale`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Against a model that was twice too bright, only 84 of the 652 rejected samples were NaN in the corrected data.

**Cause.** A solve judges outliers against its model times the scale that it has measured. The export judged them again against the model as it was given.

**Fix.** The description of the last pass carries the scale that belongs to the run's gains. It was always in the step's statistics, so earlier runs have it too.

**Test.** `tests/client/test_exports.py::test_outliers_are_blanked_whatever_the_scale_of_the_model`

**Cost.** None.
