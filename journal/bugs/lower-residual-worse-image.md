# Self-calibration can lower the residual and still give a worse image

Scripts: none. State: open.

Found by: the project's trials of self-calibration.

**How it showed.** In a few of each hundred cases of [the trial](../no-harm-trial.md), which lists them, the image is further from the true sky than that of cleaning alone.

**Cause.** The safeguards see the residual, and the sources that stand clear of it. In these cases no model can describe the data, because of a line, a flare or a source too far outside to be found, or so few dumps constrain it that many models fit. The gains then absorb part of what is left. The residual falls, the sources that stand clear of it keep what the rules ask, and the error lies in components that the data do not contradict.

**Fix.** None. The cases whose cause was found are mended: see [flares](outliers-erase-sources.md), [the edge](edge-source-moves-the-sky.md) and [the depth of the comparison](more-rounds-pass-for-gains.md).

**Why it stays open.** A lower residual with the same clear sources is also just what true gains give, and we found no figure of the two images that tells these cases from good ones. That is no proof that none exists. Making the cycles' model from nothing, with the first gains, was tried on 200 cases. It left four misses, made 17 images over 10% worse and 15 better, and was dropped.

**Test.** As an expected failure, `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone[diffuse emission and few dumps]`

**Cost.** None.

**Review.** An independent review ran the misses that `079fca2` did not have, step by step and with single rules taken out. Seeds 6163, 9114 and 10021 had [one cause](more-rounds-pass-for-gains.md), and 10076 [another](edge-source-moves-the-sky.md), and those are mended. Three remain. In each, `079fca2` had gone further wrong, so that a safeguard gave up its gains.

- In seed 11052 it believed false delays, found phases of 32 degrees where the truth is 1, and was stopped for moving the sky. The phases are now of about a degree, and the image's error is lower than cleaning alone's, but its fluxes are worse. At the same depth its residual is 2.0% lower, which only just passes. We did not move the limit to catch it. Believing such delays moved the sky of other cases, which is worse.
- In seed 11090 it erased the flare, and was stopped for losing 82% of the brightness. The flare now stays, and the errors are clear, so a residual that is 7% lower passes. The false sources outside are not the cause: without the search the error is the same. Asking such runs to halve the residual would give up true gains, which in seed 12070 take the fluxes' error from 24% to 4%. Erasing flares was worse.
- In seed 12089 the gains follow a far source with either code. It stopped at the first round of the final clean, with a residual too high to excuse sources that had doubled. The final clean now goes on, and its residual excuses them. We did not find which change lets it go on, so we cannot say that this one was worth its cost.

A minor cycle of seed 6159 had reached 1e14 while these rules were being written. That did not happen again, with this code or `079fca2`, and no step of 120 other cases had a peak over 23 Jy/beam.
