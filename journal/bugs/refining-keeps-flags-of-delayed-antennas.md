# Refining kept the flags of sound antennas whose delays wrap

Scripts: `refining-keeps-flags-of-delayed-antennas`. State: fixed.

Found by: an independent tester of the fixes. It came with [the rule for silent antennas](refining-unflags-a-partial-outage.md), in 9f2e7d6.

**How it showed.** The plain solve flags an antenna whose delay wraps across the band, and refining used to take those flags back. With 7 antennas and delays of 2 ns, 18% of the gains stayed flagged after 16 passes, at any signal to noise.
Their data were left out of every image.

**Cause.** An antenna was silent if the mean of its data along the model was, and a delay makes that mean 0. The search for delays could overrule that, but judged its peak by the antenna's own misfit, which is the delayed signal itself.

**Fix.** The peak of that search is now also judged by the scatter that it leaves among the 16 parts of the band, which needs no estimate of the noise.
Less 10, for what the choice of a delay adds by chance, its chi squared counts as a signal in the test for silence. That holds for the plain solve's flags, against a model that is not being cleaned.

These are the shares of the gains that stay flagged after 16 passes, as means of four seeds.

| antennas, delay in ns, noise in Jy | before | now |
|---|---|---|
| 7, 2, 0.1 | 26% | 0% |
| 7, 2, 2 | 14% | 8% |
| 7, 1, 5 | 16% | 4% |
| 12, 2, 5 | 48% | 37% |

Noisy data still kept wrong flags, because each flagged antenna saw a mixture of its flagged partners' delays. So once a pass of a `solve` has found large delays, the next gives a row between two flagged antennas a tenth of its weight,
if its interval has any that is not flagged. Every row of the script now ends with no flags after eight passes. These are means of eight seeds, after 12 or 16 passes.

| antennas, delay in ns, noise in Jy | before that | now |
|---|---|---|
| 7, 2, 2 | 4% | 0% |
| 7, 1, 5 | 2% | 0% |
| 12, 2, 3, with three dead, which all stay flagged | 11% | 3% |
| 12, 2, 5 | 32% | 27% |

**Test.** `tests/operations/test_refine.py::test_refining_takes_back_the_flags_of_antennas_whose_delays_wrap`.

**Cost.** Dead antennas with the noise that their weights say, or twice that, keep as many flags as before, with 4, 8 and 48 channels.
[Louder ones](refining-unflags-a-partial-outage.md) have a rule of their own.

**What failed.** Very noisy data still kept wrong flags, as the last row shows. These were tried.

- Taking off only 7 cleared every row of the script. But it also took back flags of dead antennas, and two tests of those failed. Losing sound data is the lesser harm.
- Trusting flagged partners less in every pass, with delays or without, brought the last row to 15% in four seeds. But ordinary dead antennas then kept 78% of their flags instead of 89%.
- Taking the delay from the antenna's other intervals helped in some rows and not in others.
- Using the rule in self-calibration changed the outcome of seed 12089 of the trial. Using it for weak antennas too made a branch of seed 11090 keep gains beside a flare.

With `min_snr=0` the plain solve sets no such flags, and none was left in four of these cases.

**Second fix.** A flagged gain now [keeps its fitted delay](../gradual-outliers.md#flags), so each pass builds on the last. That replaced the weights for flagged partners. The last row falls from 27% to 3%, and every case of the test passes.

Self-calibration now does the same. With a model that moves, the three noisy rows fall from 35, 29 and 54% to 4, 1 and 5%. None of 69 random skies changed its error by 5%, and the tests of seeds 11090 and 12089 pass.

**What is left.** Those few per cent of the flags stay. In the noisiest cases the unflagged phases are still off by 0.4 radians rms over all seeds, against 0.1 to 0.2 in the best.

**Review of the second fix.** An independent review ran the three noisy settings with seeds 21 to 23. From 29 to 68% of flags, eight fell to 1% or less, with a fixed model or a moving one. The ninth kept 3 of its 56 solutions flagged, or 5.4%, with both.
So that figure comes from the draw, and a moving model is no worse. The test's limit of 6% now holds only for the one case that gives it, and the others have 3%.
