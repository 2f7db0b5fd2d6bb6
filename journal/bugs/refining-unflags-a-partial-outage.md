# Refining unflags antennas that were dead for a part of the track

Scripts: `refining-unflags-a-partial-outage`. State: partly fixed.

Found by: an independent tester of the fixes to calibration.

**How it showed.** Twelve of 20 antennas were dead for 9 of 12 dumps, in noisy data. The plain solve flagged 99% of the dead samples, and `--refine 4` unflagged 95 to 100% of those.
The corrected data then held 0.43 of the sky's flux, with no warning, for each of three seeds. 1ba19d1 unflags them too.

**Cause.** Each pass took back a flag unless the solution was clearly weaker than a third of the median. That takes a signal to noise of about 12, so below it even one antenna's outage was unflagged,
though the plain solve flags it from about 4. Dead solutions also lowered the median. With `--no-normalise`, a flagged gain of 1 put an antenna's data on another scale than the rest,
and outages were unflagged at a high signal to noise too, if the data's units were far from the model's.

**Fix.** A flag is now taken back only on evidence of a signal. `science/calibration/silence.py` gives each solution the odds that its antenna is alive, by its own noise,
and adds those of the antenna's intervals before and after it. Silent stretches keep their flags, and are left out of the median. A refinement corrects a flagged antenna by the usual amplitude.
This replaces [the rule for tables that are mostly flagged](refining-unflags-dead-antennas.md).

These are the shares of the dead solutions that are flagged, with 24 antennas and 8 dumps. Each is from one simulation.

| outage | plain solve | four refinements, before | now |
|---|---|---|---|
| 14 antennas for 6 dumps, noise 10 Jy | 94% | 0% | 94% |
| one antenna for 4 dumps | 100% | 0% | 100% |
| all antennas for 4 dumps | 80% | 0% | 79% |
| a random quarter of the solutions | 95% | 0% | 95% |
| 4 antennas for 6 dumps, noise 0.5 Jy, `--no-normalise`, data times 1e4 | 100% | 4% | 100% |

Two simpler forms failed. Judging only against the usual signal unflagged everything where that was lost in the noise, so a flag for low signal to noise also needs some least signal.
Asking that of flags for weakness too kept wrong ones beside a flare, and seed 11090 of the trial came to harm.

**Test.** `tests/operations/test_refine.py::test_refining_keeps_the_flags_of_antennas_that_are_dead_for_a_part_of_the_track`, which now has seven outages and a stricter limit.
`test_refining_takes_back_most_flags_of_gains_that_are_merely_noisy` guards the other side.

**Cost.** Sound but faint data keep more of the plain solve's flags. Where it flagged 54%, four refinements leave 11%, where they left none. Where it flagged 71% of 100 dumps with amplitudes, they leave 64% and warn, where they left none.
Where it flagged 79% of 8 dumps, they leave 61%, where they left 79%. Longer intervals or a lower `min_snr` avoid those flags. [Antennas whose delays wrap](refining-keeps-flags-of-delayed-antennas.md) can keep theirs too.

**What is left.** A refinement adds no flag to a dead solution that the plain solve passed by chance, unless it is clearly weak.
Dead antennas that are several times louder than their weights say can still lose flags in noisy data: with 14 of 24 five times as loud, 85% fell to 32%, where it fell to none.
The likely cause is that a row with a large misfit is weighted down, which favours the noise that agrees with the model. A sum of the rows' scatter without those weights would avoid that, but changes the form of a checkpoint.
`test_refining_keeps_the_flags_of_dead_antennas_that_are_louder_than_their_weights_say` is expected to fail.
