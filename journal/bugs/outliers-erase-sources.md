# Self-calibration rejected spectral lines and flares as outliers

Scripts: `science/outliers-erase-sources`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A line or a flare of 500 sigma was absent from the image, and `--to-ms` flagged its samples, while the run said that its image was that of cleaning alone.

**Cause.** Every pass set outliers to 0, also in the clean without gains. A source that was rejected never entered the model, and so stayed rejected.

**Fix.** The clean without gains rejects nothing, and begins from a dirty image of its own. A run that has gains images its outliers alone before the final clean (`MeasureOutliers`), and stops rejecting them if they add up to a source. An export takes the threshold from the run's last residual pass, and no longer from its settings.

[The trial](../no-harm-trial.md) showed five more ways in which gains took a flare or a line.

- If every sample of a flare's dump was an outlier, its gains had no data and were flagged. That took the flare out of every image, even that of the outliers. Such an interval now takes its neighbours' gains.
- A flare that outshone the sky was moved onto the brightest source by its dump's phases. An interval whose phases look random, make the data brighter and leave the steady sky as a misfit, unlike most others, now takes its neighbours' gains too.
- The noise was judged over all intervals, so the misfit in a flare's dump looked like significant gains. An interval with twice the usual misfit is now judged by its own.
- Any run that halved its residual could lose 10% of its sources' brightness, as if errors of amplitude had brightened them. It may now lose only as much as those errors' size.
- No model holds a line or a flare, so even false gains lower the residual. Where the outliers hold one, the residual must now halve, unless the errors are clear.

Of 70 random cases with a flare, on which these were worked out, none is worse than cleaning alone. Among new cases a few still are, by [a bug of its own](lower-residual-worse-image.md).

**Test.** `tests/test_other_programs.py::test_a_run_that_keeps_no_gains_flags_nothing`, which replaces a test that wanted such a run to flag its outliers, `tests/science/test_no_harm.py::test_a_run_without_gains_gives_the_image_of_cleaning_alone_with_its_line`, `test_a_flare_whose_every_sample_is_an_outlier_stays_in_the_calibrated_image`, the flares of `test_it_is_no_worse_than_cleaning_alone`, `tests/workflows/test_comparison.py::test_beside_a_line_or_a_flare_a_slightly_lower_residual_proves_nothing`, `tests/science/test_no_harm.py::test_interference_is_still_rejected_from_calibrated_data`, `tests/workflows/test_comparison.py::test_outliers_stay_in_the_image_if_they_add_up_to_a_source`

**Cost.** The errors of a bright flare's own dump stay uncorrected, and so may slight errors of all the data beside a line or a flare. One more read for a clean without gains, and one more, of the thinned data if there are any, for a run with outliers. Calibrated data with interference go through the cycles. `--cycles 0` rejects nothing. `GET /runs/ID/last-pass` has a new field, `outliers`, which the client needs.

**Review.** An independent review tried interference of 30 to 1,000 sigma on 12 skies. Six were calibrated with their outliers rejected, and in the others it hid every source, as it did before the fix. By reading, it found a path that [gave up good gains](slight-errors-stay-in-the-model.md). The replaced test is as strict: it compares every flag, and still compares the residual with WSClean's. The audit's expected values follow the new rules at the same tolerances.

A second review found that a true glitch was taken for a flare if it also raised the amplitudes by 15% or more. With 70 degrees and 20% in one dump of 16, the error was 11 sigma where `079fca2` gave 2.2. A glitch's phases restore the steady sky and a flare's scatter it, so the rule now asks for that misfit too. Ten such cases are again as good as with `079fca2` (`test_a_glitch_that_brightens_its_dump_is_not_taken_for_a_flare`). It also found that [more rounds of cleaning could halve the residual](more-rounds-pass-for-gains.md).

**Review: louder interference hid them.** An independent review put a line or a flare of 60 to 200 sigmas beside interference of 100 or 200 times a sample's noise. The image of the outliers was then too noisy to show it.
Five of seven such sources lost 74 to 100% of their flux, as did the one of them that was run at 111f88ec.
Where that image could hide a source, the step `outliers-phases` now images the outliers with amplitudes of 1. All five are kept (`test_far_louder_interference_does_not_hide_a_source_among_the_outliers`).
Of the first 24 unthinned cases with interference from seed 880000, it found the flare of 880068 and the line of 880236, at 18.5 and 8.5 sigmas where the plain image had 3.6 and 3.5. It raised no false alarm.

It costs a run with loud interference one more read, of any thinned data. A run that finds a source keeps the interference too, and says so. Those five images then have errors of 17 to 48 sigmas, as cleaning alone does, where they had 2 to 10 without their source.

**Since then,** both images have given way to [a test of each channel and dump](../sky-among-outliers.md), which rejects the interference and keeps the source.
