# An export to a second column unflagged the uncorrected samples of the first

Scripts: `second-column-unflags-the-first`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Gains for half of the dumps were exported to `CORRECTED_DATA`, and then others to `OTHER_DATA`. The image of the first column changed by 0.87, without a word, since its uncorrected samples had lost their flags.

**Cause.** A set has one column of flags, and each export takes back those of the last. Only a residual without gains said so, and a notebook printed no notice at all.

**Fix.** An export [writes one column](../one-column-exports.md), with NaN where there is no gain, and ingest reads weights and flags as they stand. Each column carries its own NaNs, and no flag is ever taken back.

**Test.** `tests/formats/test_ms_corrected.py::test_samples_that_were_left_uncorrected_are_never_read_as_corrected`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

An export that takes back any flag of a field records the other columns that hold its corrected data. Skyfacet refuses to read those until they are written again. Every export names the columns whose weights or flags it has changed, and a notebook prints what the command does.
An export of the same gains, as for a residual, changes neither, and leaves the first column readable.
The script does not expect a refusal, and stops for want of the image. With that allowed for, all three of its ways are refused.

**Cost.** Two calibrations that flag different samples cannot both be imaged from one set's columns: image `DATA` with `--gains`. An export beside another corrected column reads the weights once more. Its record has the new field `outdated`.

**Why that was not enough.** The refusal needs the second export's record, and a checksum of the whole column to show that no other program has written it since. An earlier version made no such record, and the checksum says nothing of a deep copy of some rows.
In both cases Skyfacet reads the first column with the set's flags, as other programs always do, and as it does any column that was made from that one.
Refusing every column that fails its checksum would also refuse one that another program has calibrated anew. A checksum of each row of each corrected column would settle the copy, and has not been tried.
Both cases of `tests/formats/test_ms_corrected.py::test_samples_that_were_left_uncorrected_are_never_read_as_corrected` were expected to fail.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
