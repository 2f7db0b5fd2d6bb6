# Exported data kept the rounding of a peeled source

Script: `export-rounds-a-peeled-source`. State: fixed.

Found by: an independent tester.

**How it showed.** Self-calibration subtracted a source of 2,000 Jy outside the image. The image of the exported residual data was 6.2e-6 from the run's own, and one channel of the corrected data 2.4e-5 from that plane of a cube.

**Cause.** The export rounded the corrected data and the peeled source to single precision, and then added them. Each was as large as the source. Besides, the ingest had rounded the mean of the two hands, and the run had imaged that rounding, which the set's own hands lack.

**Fix.** If a source outside is peeled, the gains, that source and the sum have double precision, and the hands are given what the ingest's rounding added. Only the result is rounded. The errors are now 1.3e-7 and 3.0e-8.
Directions inside the image keep the quick loop, since they are no brighter than the image.

**Test.** `tests/test_hard_cleans.py::test_exported_data_give_the_runs_residual_after_a_bright_source_is_peeled`

**Cost.** Such an export takes a complex exponential in NumPy for each sample and each point outside, and twice the memory for a batch of rows. It was not timed.

**Not tried.** A run with `--centre` rounds its samples once more as it shifts them, and the export does not repeat that.
