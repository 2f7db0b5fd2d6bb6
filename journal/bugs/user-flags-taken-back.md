# The kept weights and flags were trusted after another program had written

Scripts: `files/user-flags-taken-back`, `files/appended-rows-dropped`, `files/later-weights-ignored`, `files/derived-column-unflagged`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After one export of corrected data, samples that the user flagged were imaged and then unflagged, later weights were ignored and then deleted, and appended rows got weight 0. A column made from the corrected data was imaged with the interference that the export had flagged.

**Cause.** The originals were used for every column without Skyfacet's keyword, for as long as `SKYFACET_GAIN_FLAG` existed.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand. No export removes a flag.

**Test.** `tests/formats/test_ms_corrected.py::test_flags_are_only_ever_added_and_a_version_is_saved_first`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

One function, `weight_columns`, decides for both the ingest and the export. An export records which column of each field it corrected, and checksums of the weights and flags that it wrote. The originals serve only that column, and only while the checksum matches. The flags' files must also have their old times, since flagging a flagged sample changes no checksum. Anything else is read as it stands, and the next export keeps it as the new original, beside the earlier one. Weights and flags are judged separately, so that flagging between two exports does not scale the weights twice. A set with no record is judged by whether its weights still follow the correction of its data, and its flags are still the sum of the kept ones and the added ones.

**Cost.** Every command, and every shard of an ingest, that opens the uncorrected column of an exported set reads its weights and flags once more. For a set with no record it reads the data too. The export's flags become permanent once another program has written `FLAG`, and in a copy that does not keep the files' times.

**Review.** An independent review ran the README's command twice on each of the four real sets, and each was still read with its originals. It found two cases in which scaled weights were read, and then scaled again. Both are fixed:

- A set with no record, and with no cross hands, did not show its gains once a model had been subtracted. The difference of its two hands now does (`test_an_earlier_versions_peeled_set_needs_no_cross_hands_to_show_its_gains`). With only one correlation, or two equal ones, the data cannot show them. The weights then count as the export's if neither their files nor the data's are newer than the export's flags, and if in each dump they are the originals times a factor for each antenna (`test_an_earlier_versions_peeled_set_of_one_correlation_is_read_with_its_originals`, and the test after it).
- Correcting another column of one field made every field's scaled weights the originals. Each field now records which kept column has its own (`test_correcting_another_column_of_one_field_leaves_the_others_their_originals`).

It left one rule as it is, since that undoes nothing that a user wrote: a copy that loses its files' times keeps the export's flags. `test_flags_that_another_program_adds_later_are_kept` still compares every flag, and is as strict as before.
