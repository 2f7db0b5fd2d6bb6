# Self-calibration as a loop over immutable values

**The problem.** One class of 75 methods and 16 mutable fields chose the steps, judged the gains and forecast progress. Going back meant flipping `discarded` on shared steps and putting several fields right by hand.
Since the replay also made the forecast, every decision had to work on steps that had no figures yet. The rules of the judge were spread over two files, and the guide needed a page of conditions for them.

**Options.**

| option | why not, or why |
|---|---|
| split the class by topic, with shared state | the files shrink, but any method could still change any field |
| a generator that yields steps | a replay must start from nothing after every step, so it gains nothing over plain calls |
| **an immutable `Candidate`, and a replay that stops at the first unfinished step** | going back is choosing an earlier value. What is discarded is whatever the chosen candidate lacks. No decision sees a step without figures |

The forecast is a separate function that decides nothing. The judge is a table of nine named rules over one `Evidence`, and the guide has the same table.

**How it was checked.** Sixty runs with random findings, of four kinds and two weightings, took the same steps as before, discarded the same ones and gave the same warnings.
Twenty-four cases of [the trial](no-harm-trial.md) had the same errors to the last printed digit. One thing differs: a run that goes back past a PSF now uses the earlier PSF if that fits, where it used to make another.

**What went.** Four switches kept the steps of runs that earlier versions had begun. Such runs are now planned afresh, so the switches and their four tests are gone.

**Changed tests.** `test_a_psf_that_is_made_again_after_a_diverged_restore_belongs_to_a_cycle` has weights for which the earlier PSF does not fit, and the same assertions.
`test_a_branch_trusts_only_a_parent_that_looked_for_sky_among_outliers` takes the step from the parent in place of a switch.
The test of a limit on reads that gave way now compares a limit with none, since only earlier versions set such a limit.
