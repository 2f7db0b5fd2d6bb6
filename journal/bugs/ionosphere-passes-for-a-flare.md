# A steady source under a changing ionosphere was taken for a flare

Scripts: `ionosphere-passes-for-a-flare`. State: fixed.

Found by: an independent tester of the self-calibration fixes.

**How it showed.** Towards one of five steady sources, each antenna had phase errors of 75 degrees for 8 dumps, and of 7.5 for the other 4. The run gave up all its gains, since they might "only have absorbed part of a spectral line or a flare". Its error was 21.7 sigmas and its fluxes were 22% off, where they had been 2.7 and 1.2% before [the rules for lines and flares](lower-residual-worse-image.md#gains-that-followed-a-line-or-a-flare).

**Cause.** `refinement._varies` took any change that all the antennas see for the sky's own. But phases that differ between antennas dim a source for all of them, so it seems to come and go if their size changes.

**Fix.** Such a source keeps its power on each baseline, whereas a flare's power goes with its brightness. The sums already held that power. If it changes from interval to interval by under a third as much as the squared brightness does, the changes with time no longer count (`refinement._only_decorrelates`). Those with frequency still do.

**Evidence.** That ratio was 0.10 to 0.15 in four such skies. In the seeds that those rules mended it was at least 0.58, but for two solves of seed 61495, with 0.35 and 0.51. Seven such skies now keep their gains, with errors of 2.4 to 6.1 sigmas and fluxes 0.2 to 4.2% off. With such errors towards every source, one sky's error goes from 9.6 to 2.6 sigmas.
With this change and [its sibling's](antennas-own-narrow-errors-pass-for-a-line.md), every solve of the 16 seeds that [the trial](../no-harm-trial.md) lists as mended by those rules decides as before. So do those of 269 of 273 new seeds, none of them thinned: 140 from 420000 with a line or a flare, and 133 from 430000 with one of those or a source outside. The other four end with the same figures as before.

**Test.** `test_a_source_that_its_own_phases_dim_for_a_while_is_not_taken_for_a_flare` in `tests/science/test_no_harm.py`.

**Cost.** None was measured. Nothing that is stored changes.

**What is left.** Noise and other sources add to the changes of power, so a faint source under such errors may still count as varying. Two of the seven skies had one solve that saw a source vary.

That was tried, and does no harm. Twelve more skies had such errors towards a source of 0.4, 0.2, 0.1 or 0.05 Jy. All kept their gains, and the survey saw a flare in none.
Only two, both of 0.05 Jy, had a solve that saw a source vary. Their errors were 1.36 sigmas, where the true common gains give 1.38 and 1.35.
