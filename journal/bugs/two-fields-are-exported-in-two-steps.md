# An export that was refused or killed left one field corrected and another raw

Scripts: `two-fields-are-exported-in-two-steps`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Two fields of one set were calibrated together and exported by one command. If the second field's data had changed, or the command
was killed, CORRECTED_DATA had the first field corrected and the second field's raw data.

**Cause.** Each field had a swap of its own, and its samples were compared with the set only just before that. The second swap also used up the one spare copy
that protects a program which has the set open unseen.

**Fix.** Every field is compared first, and one swap then writes them all. Each field starts from its own original weights and flags.
If only some fields' weights are read as they stand, the originals of all are written to one new column, as they already were for a field that is partly rewritten.

**Test.** `tests/cli/test_names.py::test_two_fields_of_a_set_are_cleaned_together_and_both_corrected`, which counts the commits and alters the second field, and
`tests/formats/test_ms_ownership.py::test_fields_that_are_exported_together_get_what_each_would_alone`.

**Cost.** None. The columns are now written once, and not once for each field.

**What is left.** Several sets are still written one after another, so a refusal of the second leaves the first one exported, and whole.
