# An export to a Measurement Set ignored a product that the run did not have

Scripts: `files/product-typo-ignored`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `export RUN --to-ms obs.ms --product gains-7` wrote the run's last gains, and exited 0.

**Cause.** Any name that was not a table of gains was taken to be meant for `-o`, even with no `-o`.

**Fix.** Without `-o` the name must be one of the run's tables of gains.

**Test.** `tests/cli/test_names.py::test_two_fields_of_a_set_are_cleaned_together_and_both_corrected`

**Cost.** None.
