# A bright source beside the image made self-calibration move the whole sky

Scripts: `science/edge-source-moves-the-sky`. State: partly fixed.

**How it showed.** On data with no errors, a source of 5 Jy that lay 9 pixels beyond the edge moved every source by 103 arcseconds. The residual was at the noise, and there was no warning.

**Cause.** A shift of the sky is exactly a set of antenna phases. The first solve found those that brought the source into the image, and they were so large and significant that they counted as clear errors, after which nothing was checked.

**Fix.** Every refinement measures the shift that its phases hold, by a search that allows for their wrapping. `safeguards.reason_to_doubt_positions` refuses a shift of over a tenth of a beam, and phases so random that they may be a shift from far away. First gains that fail send the run to clean without gains, where it can find and subtract the source. Last gains that fail are given up. [The trial](../no-harm-trial.md) has the random cases. In one of them the sky still moved by 0.18 beams, along a long beam.

**Test.** `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone`, `tests/workflows/test_comparison.py::test_no_residual_is_low_enough_to_excuse_moving_or_losing_sources`

**Cost.** True phase errors of over 67 degrees, or of 34 to 67 on an array with high sidelobes, need `--model` where a narrow band or large clock errors keep the delays from ruling out a far shift.

**Review.** An independent review found that the fix [threw away good gains](large-phase-errors-left-uncorrected.md), and that [a starting model is still unguarded](starting-model-draws-a-far-source.md).
