# An export of a second column scaled the weights twice

Scripts: `export-of-another-column-scales-twice`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A set had `DATA` and another program's `CORRECTED_DATA`. Gains were solved on one and exported, and then on the other. The weights were then up to 2.3 times too large,
the first export's flags stayed for good, and the image of `DATA` was off by up to 0.64.

**Cause.** Only the column that an export had corrected was read with the originals. Every other was taken to have been made from the corrected data, even if it was older than they were.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand. No weight of the user's set is scaled.

**Test.** `tests/formats/test_ms_corrected.py::test_an_export_changes_nothing_but_its_column`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

An export records each other data column whose weights it keeps, with a checksum and the name of those weights. While its values stay the same, it is read with them and without the export's flags, and an export of it starts from them.
That holds for a column that the export moves aside, and for `DATA` after the export of a column that was made from corrected data.

Earlier versions recorded no such thing. After one of their exports, `DATA` is read as the corrected column's source is, if its files are older than the export and it does not equal the corrected data.

**Cost.** An export reads each such column once. Opening one reads the weights and flags once more, and the column too if its files' times have changed. The record has the new field `older`.

**Why that was not enough.** Nothing in an earlier version's set tells a column that is older than all its exports from one that was made between two of them from corrected data, and the two need different weights. Only `DATA` is seldom the second kind, so the others are read as they stand.
So is `DATA` if its files have lost their times, and so is an older column in a deep copy of some rows, of which a checksum of the whole says nothing. The last cases of `test_older_columns_have_the_originals_after_an_earlier_versions_export` were expected to fail.
Exporting a column that was made from corrected data still makes the earlier flags permanent, since that column needs them.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
