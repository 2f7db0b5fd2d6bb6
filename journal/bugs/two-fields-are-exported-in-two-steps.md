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

**Several sets.** An independent review of commit 61a1122a noted that a refusal of the second set left the first one exported. No value was lost, but a refusal is to change nothing.
Every sample of the later sets is now compared with what was ingested before the first is written, so those are read and fetched twice (`tests/client/test_exports.py::test_a_refusal_of_the_second_set_leaves_the_first_as_it_was`).
For a predict, each set is first checked by a digest of 64 rows and by one chunk, as before. A kill, a full disk, or other coordinates in only a few rows can still leave some sets exported and the rest as they were. Each is whole, and repeating the command finishes them.
