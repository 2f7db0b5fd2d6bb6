# Refining unflagged the gains if most antennas were dead

Scripts: `refining-unflags-dead-antennas`. State: fixed.

Found by: an independent tester of the clients' fixes.

**How it showed.** With 8 of 20 antennas alive, or none, the plain solve flagged the dead ones and warned. `--refine 4` unflagged them all, and did not warn.
The sound baselines then missed the sky by 0.66 Jy, where the noise was 0.42. It was in part a regression of [the fix for a model's scale](refinement-depends-on-model-scale.md).

**Cause.** Each pass judged its flags anew, against the median solution. If that one was dead, no antenna was weaker.

**Fix.** An antenna [keeps its flags for as long as it is silent](refining-unflags-a-partial-outage.md), and only the others set the standard. So a refinement that starts from no gains also flags a dead majority, if the rest stand out of the noise.
The script's dead samples now stay flagged, with the warning, and its sound baselines miss by 0.43 Jy.

Keeping flags whenever the median was lost in the noise was tried first. It kept a few wrong flags in a self-calibration with a flare, and made its image worse than that of cleaning alone.

With amplitudes, the plain solve could also pass a dead antenna in one interval, with a tiny gain, since the median that it was held against was of dead antennas too.
The bandpass was then fitted to that amplified noise, and later passes took it for a signal. That median is now of the antennas that pass `min_snr`.

**Test.** In `tests/operations/test_refine.py`: `test_refining_keeps_the_flags_if_most_antennas_have_no_signal`, `test_a_dead_antenna_that_passes_for_a_signal_once_is_flagged_and_stays_so`
and `test_a_refinement_from_no_gains_flags_the_dead_antennas_even_if_they_are_most`.

**Cost.** If data are so faint that the plain solve flags most gains, refining brings back only some of them. [The other page](refining-unflags-a-partial-outage.md) has the figures. A lower `min_snr` avoids those flags.
