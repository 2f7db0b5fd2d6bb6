# A self-calibration's corrected data do not give its image

State: fixed. 61a1122a did not have it.

Found by: a check of the promises against [the fix for variable sources](light-curves-go-to-the-wrong-uses.md).

**How it showed.** The exported corrected data of a self-calibration kept the sources' light curves, which its own image lacks. So another imager did not get the run's image from them to 1e-6. A steady sky under a turning beam imaged 1.85 times worse than from an export of 61a1122a.

**Cause.** That export alone took other gains than its run applied.

**Fix.** Every export takes the gains as its run applied them. A light curve belongs to a source's own gains, so `--no-peel` leaves it in the data, and so does the export of a run of snapshots.
A clear flare is kept out of the gains, and so stays in every export.

**Test.** In `tests/client/test_light_curves.py`: `test_a_selfcals_corrected_data_are_those_that_it_imaged`, `test_data_that_are_not_peeled_or_are_those_of_snapshots_keep_the_changes`, and the end of `test_the_brightest_source_keeps_a_loud_flare`.

**Cost.** In a self-calibration's default export, a slowly varying source with gains of its own is steady, as it was in 61a1122a.
