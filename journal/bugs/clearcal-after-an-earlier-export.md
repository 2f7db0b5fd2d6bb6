# Resetting an earlier version's corrected data gave `DATA` the scaled weights

Scripts: `clearcal-after-an-earlier-export`, `copy-of-an-earlier-export-is-misread`. State: fixed.

Found by: an independent tester of the clients' fixes.

**How it showed.** 30df955 exported an amplitude solve. `DATA` was then copied into `CORRECTED_DATA`, as CASA's `clearcal` does, and the image of `DATA` was off by 0.14.
That was a regression of 518f9c3. Removing `CORRECTED_DATA` had always had the same effect.

**Cause.** Where the two columns were equal, the corrected data were taken to have been copied into `DATA`, although the copy may have gone the other way. With no corrected column, nothing was judged at all.

**Fix.** A set that an earlier version exported to is refused until `skyfacet restore-ms` has [put its originals back](../one-column-exports.md). That never consults the corrected data, and asks the user whatever the export's checksums do not prove.

**Test.** `tests/formats/test_ms_restoring.py`, and for 30df955 `tests/state/test_earlier_homes.py`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

Equal rows count as corrected only if the corrected column is known to be as the export left it: by its checksum, or, where there is none, because only the data's files are newer than the export.
Otherwise they are in doubt, like all the rows once the corrected column has gone, and the rule for such rows decides. The originals serve if the data and weights are older than the export, and the weights differ from them by a factor for each antenna.
If the data may have been written, the set is refused. The files' times are not believed if subtables that nobody edits are newer than the export, or if neither of two equal columns is.
Data that were given the corrected values of a solve for phases alone, which scales no weight, now keep that export's flags too.

**Cost.** A set without checksums of its rows is refused, with a sentence that says what to do, if its corrected data equal the data or have gone, and nothing shows whether the data were written. That includes most plain copies of such a set.

**What is left.** 30df955 left only the files' times as evidence. A plain copy in which they happen to fall in the order of an untouched set cannot be told from one. That matters if `DATA` was overwritten, and the corrected data no longer show it.

**A copy that wrote its weights last.** An independent tester found that its scaled weights passed for another program's once its corrected data were reset or removed, and the image was off by 0.14. One of 27 copies by `cp -r` fell in that order.
Such a set is now refused if its weights are the originals times a factor for each antenna: `test_an_earlier_versions_scaled_weights_are_not_trusted_for_being_copied_last`. So is one in which another program wrote such weights, and the corrected column too.

**Why that was not enough.** If the corrected data are untouched, but are a residual of one correlation, they show no gains. We tried refusing later weights there too, but that refused a user's own, which three tests demand to be read.
The two sets have the same times, and weights of the same form. `test_nor_are_they_if_its_corrected_data_are_a_residual_of_one_correlation` was expected to fail.

**Review.** An independent review of the new export [tried mixed histories](../one-column-exports.md#an-independent-review), and mended one fault, in `restore-ms`.
