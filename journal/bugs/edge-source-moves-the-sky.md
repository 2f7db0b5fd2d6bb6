# A bright source beside the image made self-calibration move the whole sky

Scripts: `science/edge-source-moves-the-sky`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** On data with no errors, a source of 5 Jy that lay 9 pixels beyond the edge moved every source by 103 arcseconds. The residual was at the noise, and there was no warning.

**Cause.** A shift of the sky is exactly a set of antenna phases. The first solve found those that brought the source into the image, and they were so large and significant that they counted as clear errors, after which nothing was checked.

**Fix.** Every refinement measures the shift that its phases hold, by a search that allows for their wrapping. `safeguards.reason_to_doubt_positions` refuses a shift of over a tenth of a beam, and phases so random that they may be a shift from far away. First gains that fail send the run to clean without gains, where it can find and subtract the source. Last gains that fail are given up.

[The trial](../no-harm-trial.md) then showed smaller ways to the same harm, and each was mended at its cause.

- A shift just under the limit stayed in the gains, since later steps leave shifts to the model. Along a long beam it was 0.18 of the mean width. A refinement now takes out a shift of over a third of the limit, and any shift if the errors are slight. It does so only where all the gains are fitted together, which is up to 16,384 of them. Larger tables have the limit alone.
- Phases of 65 degrees followed a source on the edge, and passed as not quite random. The delays showed a shift of nine beams. They can now prove a far shift as well as rule one out (`least_shift`).
- The solve that found a source outside had already followed it, and those gains stayed. Where they may have moved the sky, the run now keeps only the source, for one more read.
- Delays of an incomplete model moved a sky whose errors were of one degree. They are now believed only if the phases are over 6 degrees.
- Grating lobes of sources inside the image, and what cleaning had left of a source in its corner, were taken for sources outside, and took up to 10% of their flux. The search now subtracts the brighter peaks first, and passes over a source that has under a quarter of the flux that the beam brings to its place from an unfinished model.

**Test.** `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone`, `tests/workflows/test_comparison.py::test_no_residual_is_low_enough_to_excuse_moving_or_losing_sources`, `tests/test_selfcal.py::test_steady_errors_on_few_antennas_do_not_leave_the_sky_displaced`

**Cost.** True phase errors of over 67 degrees, or of 34 to 67 on an array with high sidelobes, need `--model` where a narrow band or large clock errors keep the delays from ruling out a far shift. A refinement's settings have the new field `holds_sky`.

**Review.** An independent review found that the fix [threw away good gains](large-phase-errors-left-uncorrected.md), and that [a starting model was still unguarded](starting-model-draws-a-far-source.md).

A second review found that the rule for remnants passed over real sources. One of 0.3 Jy, 8 pixels from one of 2 Jy on the edge, was left in, and the error was 3.5 sigma where `079fca2` gave 1.5. The model's flux is now weighted by the beam, which gives 1.5 again (`test_a_faint_source_beyond_a_bright_one_on_the_edge_is_subtracted`). Seed 10076 needed a source outside to make up for one that no pixel can hold, so the rule no longer applies after a deep clean. Taking out small shifts did no harm in eight cases of steady errors of 2 to 20 degrees on 6 and 10 antennas: none was worse than with `079fca2`.
