# A branch kept gains that had never settled, which its parent would have given up

Scripts: `branch-keeps-wandering-gains`. State: fixed.

Found by: an independent tester of self-calibration.

**How it showed.** A whole run of seed 12089 gives up its gains, and its fluxes are 32% off. A branch of the same run, cancelled after its cycles, kept those gains, and its fluxes were 86% off.

**Cause.** Two safeguards look back: at whether the last two solves still changed the gains, and at whether the first solves showed clear errors. A branch looked only at its own steps.

**Fix.** It inherits the figures of its parent's last two solves, and whether the first showed clear errors. No limit has changed.

These gains never settle, so any change sends them elsewhere. Just before this fix, the script already printed OK as it stands. With `--facets 1` it printed BUG before the fix, and OK after it.

**Trial.** Each seed below was branched in one process, with no cycles and with one.

- In seeds 9161, 11090, 12089, 20175 and 21256, five of the ten branches came to harm before, and none does now. Seed 11090 also needed [its flare to be kept](branch-erases-a-flare.md).
- Another 23 seeds, from 30001 to 31785, have a far source and gains that a whole run keeps. None of their 46 branches lost gains that it had kept.
- The 40 whole runs from seed 24000 have the same figures before and after. Four of them come to harm: 24003, 24009, 24034 and 24036.

The last two trials ran before `acd65d2`, which lets runs in one process make their PSF again as a cluster's do.

**Test.** In `tests/science/test_no_harm.py`, `test_a_branch_gives_up_gains_that_had_not_settled_in_its_parent` and `test_a_branch_knows_that_its_parent_found_no_clear_errors_at_first`.

**Cost.** The workflow has the new fields `inherited_solves` and `inherits_doubt`.

**What the survey mended later.** Gains that did settle beside a far source [could still harm the image](lower-residual-worse-image.md), and four of those 46 branches came to harm: in seeds 30147, 31318 and 31785. [The survey](../sky-survey.md) now finds those three far sources, and none comes to harm. Branches of 30147 from cycles 1 and 3, with no more cycles and with one, have errors of 1.47 to 1.52 sigmas, where cleaning alone has 34. The other two seeds have no errors of gain, and their runs now keep no cycle, so a branch is refused. They end at 0.97 and 1.23 sigmas, against 12 and 50. The tester also saw changes of 0.16 pass for settled, which this fix does not address.
