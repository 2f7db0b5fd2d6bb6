# Refining unflags antennas that were dead for a part of the track

Scripts: `refining-unflags-a-partial-outage`. State: fixed.

Found by: an independent tester of the fixes to calibration.

**How it showed.** Twelve of 20 antennas were dead for 9 of 12 dumps, in noisy data. The plain solve flagged 99% of the dead samples, and `--refine 4` unflagged 95 to 100% of those.
The corrected data then held 0.43 of the sky's flux, with no warning, for each of three seeds. 1ba19d1 unflags them too.

**Cause.** Each pass took back a flag unless the solution was clearly weaker than a third of the median. That takes a signal to noise of about 12, so below it even one antenna's outage was unflagged,
though the plain solve flags it from about 4. Dead solutions also lowered the median. With `--no-normalise`, a flagged gain of 1 put an antenna's data on another scale than the rest,
and outages were unflagged at a high signal to noise too, if the data's units were far from the model's.

**Fix.** A flag is now taken back only on evidence of a signal. `science/calibration/refinement/silence.py` gives each solution the odds that its antenna is alive, by its own noise,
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

**Loud antennas.** Dead antennas that were several times louder than their weights said still lost most flags. A row with a large misfit was weighted down, which favoured the noise that agreed with the model.
In a `solve`, no row of a flagged antenna is now weighted so. One with over three times the usual variance must also show a plain signal, unless there is a hint of a delay. The checkpoints keep their form.
These are the shares of the solutions that are flagged, as means of eight seeds, with 24 antennas and four refinements.

| dead antennas, their loudness, noise in Jy | dead: plain solve | before | now | sound: plain solve | before | now |
|---|---|---|---|---|---|---|
| 14, 5, 3 | 83% | 19% | 78% | 38% | 0% | 27% |
| 6, 10, 1 | 80% | 23% | 79% | 0% | 0% | 0% |
| 14, 3, 10 | 75% | 39% | 72% | 52% | 20% | 50% |
| 6, 2, 10 | 72% | 40% | 64% | 20% | 0% | 0% |
| 14, 1, 10 | 91% | 90% | 90% | 20% | 9% | 9% |

The cost is in the last column: where most antennas are loud, the sound ones keep more of their flags. So do those with interference that is not rejected: 16% in one such case, where it was 5%.
Three other forms did worse: judging by the mean of the unweighted rows, allowing for the few baselines by Student's law, and always trusting flagged partners less.

**A measured variance.** That left a `solve` taking back a tenth of the flags of loud dead antennas, and self-calibration most. The signal that is asked for now [rises with each antenna's measured variance](../gradual-outliers.md#flags), in both.
All four cases of `test_refining_keeps_the_flags_of_dead_antennas_that_are_louder_than_their_weights_say` pass. A refinement still adds no flag to a dead solution that the plain solve passed by chance, unless it is clearly weak.

**Review of the variance.** An independent review found that those four cases keep their data and limits, and lost only their marks of expected failure. It ran no new outages.
