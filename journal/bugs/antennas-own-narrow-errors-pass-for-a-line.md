# The antennas' own errors in a few channels are taken for a line

Scripts: `antennas-own-narrow-errors-pass-for-a-line`. State: partly fixed.

Found by: an independent tester of the self-calibration fixes.

**How it showed.** A steady sky had no line, but each antenna had a phase of its own in 4 of 32 channels. Self-calibration left those uncorrected, and warned of a line or a flare. Its error was 2.1 to 4.7 sigmas, where it had been about 1 before [the rules for lines and flares](lower-residual-worse-image.md#gains-that-followed-a-line-or-a-flare).

**Cause.** `refinement._bins_of_lines` asks only whether most antennas want far more in one bin than in those around. They do so for a line, and also for errors of their own.

**Fix.** A line that turns the antennas' phases changes their amplitudes about as much. So a bin is no line if the amplitudes that it asks for are under a third of its phases, once the dimming by those phases is allowed for (`refinement._only_turned`).

**Evidence.** Seven such skies now keep their gains, with errors of 0.97 to 1.26 sigmas and fluxes under 0.5% off. [The page of its sibling](ionosphere-passes-for-a-flare.md) has the trial for harm, which covers both changes.

**Test.** `test_the_antennas_own_phases_in_a_few_channels_are_not_taken_for_lines` and `test_the_bandpass_follows_the_antennas_own_errors_in_one_bin` in `tests/science/test_no_harm.py`. The second is an expected failure for large errors of amplitude.

**Cost.** An independent review found that four of 19 skies got 9 to 21% worse in one process, all with equal emission and absorption in one channel beside the brightest source. It did not compare them with cleaning alone. Nothing that is stored changes.

**What is left.** Narrow errors of most antennas still pass for a line if their amplitudes are over a third of their phases, in radians. The bin then takes its neighbours' gains, and the errors stay in the data.
A limit of a half already let one step of seed 20066's line through. The full test is whether gains would leave the bin at the noise. That needs each bin's scatter, where `SlowSums` has only the total, and so a new form of checkpoint. It has not been tried.
