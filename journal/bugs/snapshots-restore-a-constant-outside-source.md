# Cleaned snapshots drew a variable source at a constant flux

State: fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** A source just outside a self-calibration's image had 4 Jy and then 2. Wider, cleaned snapshots with its `--gains` showed 2.8 Jy in both.

**Cause.** [Such a source is restored](gains-restore-a-phantom-source.md) from the flux that the chain lists. What the chain subtracts is that flux times the source's own gains, which hold its changes.

**Fix.** It is restored times the mean power of those gains, in the image's own dumps and sub-bands.

**Test.** `tests/coordinator/test_directions.py::test_a_subtracted_source_is_restored_with_its_flux_in_the_imaged_times`

**Cost.** Each image that shows such a source reads the gains at up to 512 times. They count equally, whatever their imaging weights, and changes within a solution interval stay in the residual.
