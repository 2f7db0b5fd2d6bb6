# Cleaning several observations together wrote no images

Scripts: `files/several-observations-no-images`, `science/combined-run-writes-nothing`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The run completed, and the command then failed with "'a, b' cannot name an observation".

**Cause.** The beam was looked up by the names joined with commas.

**Fix.** The beam is chosen for each of the run's observations. If their pointings or beams differ, no corrected image
is written and the command says so; a beam that was asked for by name is refused before the run.

**Test.** `tests/cli/test_names.py::test_two_fields_of_a_set_are_cleaned_together_and_both_corrected`,
`test_observations_with_different_dishes_have_no_one_beam`

**Cost.** None.
