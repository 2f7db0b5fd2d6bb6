# A selection of an exported set gave `DATA` the export's weights and flags

Scripts: `selection-of-an-exported-set`. State: fixed.

Found by: an independent tester of combinations of options in plain use.

**How it showed.** After an export of amplitudes, the image of `DATA` in a TaQL selection of the set was off by 0.14, and by up to 0.33 if some samples had no gain.
That held for a reference, even one made before the export, and for a deep copy. A table that joined exported sets had the same fault.

**Cause.** The export's checksums are of whole columns, and its times are of the set's own files. They were compared with the selection, so it looked as if another program had written everything.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand. A selection or copy therefore has nothing to undo.

**Test.** `tests/formats/test_ms_ownership.py::test_a_selection_of_an_exported_set_is_read_as_it_was_before`

**Limit.** A copy of an earlier version's export that has lost both Skyfacet's columns and its keywords, as DP3's has, equals a set that was observed with those weights.

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

A reference or a joined table is read as the tables that hold its rows are, and its columns are recognised under any name. A reference that was made before the export does not show the kept columns, so they are read from the set.
A deep copy is recognised by having other rows than were exported. Each of its weights is then compared with the correction of its data, in every field, as in a set that an earlier version exported to.
If all agree, the originals are used. If the weights do not differ from the originals by a factor for each antenna, another program wrote them, and they are read as they stand. Otherwise the copy is refused.

**The script's deep copy.** The script also expects a deep copy to lose the export's flags, and so still prints BUG for that one case. It is wrong there, as its own report allows: formats.md says that a copy keeps them.
Flagging a sample that is flagged already leaves no trace but a file's time, which a copy loses, so taking them back could undo a user's flags. With those flags in its direct sum, the deep copy's image is right to 1e-6, and so it is when every sample has a gain.

**Cost.** Opening a reference reads the weights and flags of the whole set. Opening a deep copy reads its data and corrected data. A deep copy is refused if its corrected data do not show the gains: if they were left out or reset, or are a residual with only one correlation or two equal ones.
A joined table is refused if its parts keep their originals under different names, or are references that were made before the export.

**What is left.** A checksum of each row's weights would spare a deep copy its refusals, at the price of a new column.

**A copy that leaves out Skyfacet's columns** has lost the original weights. An export now marks `WEIGHT_SPECTRUM` with checksums of up to 64 rows of each field whose weights it scaled, and a set without those columns is refused if one of them still has its uncorrected data and scaled weights:
`test_a_copy_without_our_columns_is_refused_while_its_weights_are_scaled`. Opening such a set reads its times and antennas once more. A copy by DP3 loses the mark too, and is then the same as a set that was observed with those weights, so no reader can know.
The expected failure for such a copy now removes the mark as well. A copy that has none of the marked rows, or is of an earlier version's export, passes too.

**Why that was not enough.** No rule can take back a deep copy's flags safely. A copy of an untouched set has the same values and keywords as a copy made after a user flagged the same samples again, and the first must lose those flags while the second must keep them.
`test_such_a_copy_does_not_show_whether_the_user_flagged_the_same_samples` shows that they are equal. Keeping the flags leaves out data, but never images a sample that a user has condemned.
`test_such_a_copy_is_read_without_the_exports_flags` and `test_a_copy_without_our_columns_is_read_without_the_exports_weights` were expected to fail.

**Review.** An independent review accepted that a deep copy must keep the export's flags, since it cannot show whether a user flagged those samples again. Its image can so differ from that of the original flags, by 0.27 in the script.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
