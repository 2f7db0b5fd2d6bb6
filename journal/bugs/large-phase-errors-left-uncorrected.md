# The new safeguards threw away the gains of data with large phase errors

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** Of 60 random cases with errors of 30 to 90 degrees, eight that `30df955` had calibrated now kept 5 to 37% of their flux. All had errors of 60 degrees or more.

**Cause.** Phases of over 67 degrees were taken for a far shift of the sky, without other evidence. Also, large errors put false peaks into the image without gains, and their removal counted as a loss of flux.

**Fix.** A shift of the sky comes with delays in proportion to the antennas' places, and those do not wrap. Each refinement reports the largest shift that its delays allow, as `possible_shift`, and phases that look random are kept if that is under two beams. The sources may lose half of what the phases scatter. Sources outside the image excuse no loss where the phases look random. [The trial](../no-harm-trial.md) has the figures.

**Test.** `tests/science/test_no_harm.py::test_large_errors_of_phase_are_corrected_without_a_model`, `tests/workflows/test_comparison.py::test_large_phases_are_corrected_if_the_delays_rule_out_a_far_shift`

**Cost.** None.
