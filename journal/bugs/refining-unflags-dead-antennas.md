# Refining unflagged the gains if most antennas were dead

Scripts: `refining-unflags-dead-antennas`. State: partly fixed.

Found by: an independent tester of the clients' fixes.

**How it showed.** With 8 of 20 antennas alive, or none, the plain solve flagged the dead ones and warned. `--refine 4` unflagged them all, and did not warn.
The sound baselines then missed the sky by 0.66 Jy, where the noise was 0.42. It was in part a regression of [the fix for a model's scale](refinement-depends-on-model-scale.md).

**Cause.** Each pass judged its flags anew, against the median solution. If that one was dead, no antenna was weaker.

**Fix.** If most solutions are flagged already, an antenna keeps its flags unless its intervals together clearly show a signal. The unflagged solutions set the standard, if they stand out of the noise.
The script's dead samples now stay flagged, with the warning, and its sound baselines miss by 0.43 Jy.

Keeping flags whenever the median was lost in the noise was tried first. It kept a few wrong flags in a self-calibration with a flare, and made its image worse than that of cleaning alone.

**Test.** `tests/operations/test_refine.py::test_refining_keeps_the_flags_if_most_antennas_have_no_signal`

**Cost.** If data are so faint that the plain solve flags most gains, refining no longer brings back an antenna whose power is under six sigma in all its intervals together. A lower `min_snr` avoids those flags.

**What is left.** With amplitudes, the plain solve can pass a dead antenna in one interval, with a tiny gain. The first refinement flags that too, but later ones unflag the whole antenna.
The likely cause is that its bandpass has been fitted to that interval's noise. It happened to one of 15 dead antennas in the test, and the other 14 stayed flagged.
The bandpass of an antenna with no good solution could be reset. `test_a_dead_antenna_that_the_plain_solve_passed_once_does_not_come_back` is expected to fail.

A refinement that starts from no gains has no flags to keep, and still judges by the median.

**Review.** An independent tester measured the cost. With 20 sound antennas and a noise of 40 Jy, refining keeps 6% of the samples and warns, where it used to keep all. At 20 and 30 Jy it still keeps all.
