# Only the first of two fields that were calibrated together was corrected

Scripts: `files/second-field-uncorrected`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `--to-ms` copied the second field's raw data into CORRECTED_DATA, and exited 0.

**Cause.** A set was matched to the first observation that came from it.

**Fix.** A set is matched to every observation that came from it. All are checked first, and each field is then written
in turn.

**Test.** `tests/cli/test_names.py::test_two_fields_of_a_set_are_cleaned_together_and_both_corrected`

**Cost.** The columns were written once for each field, until [that proved to be a bug too](two-fields-are-exported-in-two-steps.md).

**Review.** An independent review moved the second field's phase centre. That field was taken for another set's, and passed over without a word.
The export is now refused if an observation that does not fit came from the same file as one that does. The test has that case too.
