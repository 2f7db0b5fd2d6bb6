# The antennas' own errors in a few channels are taken for a line

Scripts: `antennas-own-narrow-errors-pass-for-a-line`. State: fixed.

Found by: an independent tester of the self-calibration fixes.

**How it showed.** A steady sky had no line, but each antenna had a phase of its own in 4 of 32 channels. Self-calibration left those uncorrected, and warned of a line or a flare. Its error was 2.1 to 4.7 sigmas, where it had been about 1 before [the rules for lines and flares](lower-residual-worse-image.md#gains-that-followed-a-line-or-a-flare).

**Cause.** `refinement._bins_of_lines` asks only whether most antennas want far more in one bin than in those around. They do so for a line, and also for errors of their own.

**First fix.** A line that turns the antennas' phases changes their amplitudes about as much. So a bin is no line if the amplitudes that it asks for are under a third of its phases, once the dimming by those phases is allowed for.

**Evidence.** Seven such skies now keep their gains, with errors of 0.97 to 1.26 sigmas and fluxes under 0.5% off. [The page of its sibling](ionosphere-passes-for-a-flare.md) has the trial for harm, which covers both changes.

**Test.** `test_the_antennas_own_phases_in_a_few_channels_are_not_taken_for_lines` and `test_the_bandpass_follows_the_antennas_own_errors_in_one_bin` in `tests/science/test_no_harm.py`.

**Cost.** An independent review found that four of 19 skies got 9 to 21% worse in one process, all with equal emission and absorption in one channel beside the brightest source. It did not compare them with cleaning alone. Nothing that is stored changes.

**Second fix.** That rule is gone. Each bin now keeps its misfit, and is no line if the antennas' gains would bring it to that of the bins around, with little common amplitude (`refinement/bandpass.py`). Gains can fit at most half of a line elsewhere in the field.

| antennas, rms amplitude, degrees | error in sigmas, by the first fix | by the misfit alone | allowing for outliers | and for earlier passes |
|---|---|---|---|---|
| 20, 0, 20 | 1.03 | 1.08 | 1.14 | 1.03 |
| 20, 0, 40 | 1.64 | 5.64 | 1.62 | 1.62 |
| 20, 0.3, 20, two seeds | 1.19, 4.55 | 1.12, 2.08 | 1.15, 1.52 | 1.07, 1.18 |
| 20, 0.2, 0 | 1.85 | 1.14 | 1.07 | 1.06 |
| 10, 0.3, 20 | 4.55 | 4.55 | 4.55 | 1.99 |
| 30, 0.1, 5 | 1.15 | 1.24 | 1.23 | 1.16 |
| 40, 0.2, 10 | 1.10 | 1.25 | 1.26 | 1.17 |

These skies were used in the design. The largest errors are rejected as outliers, so gains may leave more where rows were lost. A bin that has lost over 60% stays a line, since gains fitted the remnants of three strong ones.
What earlier passes removed counts too, or a solved bin was given up again. [The trial](../gradual-outliers.md#whole-runs) covers skies with lines.

`test_nor_are_their_own_amplitudes` is new. The tests of one bin now also give its misfit, which for a line is the least that it could be.

**Review of the misfit.** An independent review read this rule, and found its changed tests as strict. It ran no new skies with narrow errors.
