# Self-calibration can lower the residual and still give a worse image

Scripts: none. State: partly fixed.

Found by: the project's trials of self-calibration.

**How it showed.** In a few of each hundred cases of [the trial](../no-harm-trial.md), which lists them, the image is further from the true sky than that of cleaning alone.

**Cause.** The safeguards see the residual, and the sources that stand clear of it. In these cases no model can describe the data, because of a line, a flare or a source too far outside to be found, or so few dumps constrain it that many models fit. The gains then absorb part of what is left. The residual falls, the sources that stand clear of it keep what the rules ask, and the error lies in components that the data do not contradict.

**Fix.** Three rules came from the figures of 240 random cases, and of 180 more, nearly all with a far source or a flare.

- Gains must settle. In seeds 9161, 12089, 20175 and 21256 the search had found several aliases of one far source, and each of the last two solves still changed the gains by over 0.3 radians. No case that the gains had helped did so twice beside several such sources. A run with two changes of over 0.25 radians beside them now gives cleaning alone (`safeguards.gains_wander`).
- Errors that the first solves did not show are not clear beside several sources outside. This mends seed 11090. Its significance is just that of true gains in the test of a flare, so asking for more failed that test, and only the false sources tell the two apart. The rule rests on few cases.
- While the final clean still lowers the residual by a tenth, a lead of 2% at the same depth is chance, so it must be 10%. Seed 11052 lay on the old limit: it passed with `1b89120`, and failed with `1ba19d1`.

These rules were chosen from runs in one process that [did not always take a cluster's steps](far-source-still-draws-the-gains.md). On a cluster, seed 12089 was still ruined, and it needed a fourth rule, which that page gives.

For earlier causes, see [flares](outliers-erase-sources.md), [the edge](edge-source-moves-the-sky.md) and [the depth of the comparison](more-rounds-pass-for-gains.md).

**Why it stays open.** In seeds 20062, 20066 and 22038 the gains are about right, and the harm comes from cleaning a line, which no model holds, by another path. In others a flare or a far source is absorbed by gains that do settle. A lower residual with the same clear sources is also just what true gains give, and we found no figure of the two images that tells these cases from good ones. That is no proof that none exists. Making the cycles' model from nothing, with the first gains, was tried on 200 cases. It left four misses, made 17 images over 10% worse and 15 better, and was dropped.

With those steps, 5 of 200 new cases came to harm. The worst is seed 33057, whose fluxes are 73% off where cleaning alone has 19%.
It passes as plainly better, against its shallow first model. Held against a full clean, it gives up its gains. It has since been mended, as the end of this page says.
Gains for errors of 55 or 60 degrees can also leave a better image that lies over a tenth of a beam further off. Seed 12089's array and sky, with 16 other draws of its errors, had one whose fluxes went from 27% to 38% off while its error halved.

**Beside a plain clean.** An independent tester found that seeds 3051 and 10037 are worse than `invert --niter`, although they are no worse than cleaning with the run's own settings. Their fluxes are 58% and 20% off, where a plain clean has 46% and 12%. The first has no gains at all.
The cause is that self-calibration cleans a wide band with Gaussians too, which does worse here beside a bright source just beyond the edge. With `--no-multiscale` they have 47% and 7%, though the first's error is still 7% above the plain clean's. Of 20 other wide bands with such a source, Gaussians harmed the clean of three and helped one.
We tried keeping Gaussians half a width or a whole one from the edge, raising `_CUT_EDGES` to 8, `_MIN_RESPONSE` to 0.5, and `_PREFERENCE` to 1.3. Each helped some of six cases, but none mended both seeds, or seed 3051's error. The default stays, since diffuse emission needs it.

**Test.** Seeds 12089, 21256 and 11090 in `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone`. In `tests/workflows/test_comparison.py`, `test_gains_must_settle_if_several_sources_were_found_outside` and `test_a_clean_that_is_still_falling_needs_a_clear_lead_at_the_same_depth`. As an expected failure, `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone[diffuse emission and few dumps]`, and both seeds of `test_beside_a_source_on_the_edge_it_is_no_worse_than_a_plain_clean`.

**Cost.** Seed 21481 gives up gains that had lowered its error from 19.2 to 17.8 sigmas, and raised that of its fluxes from 11% to 14%.

**Review.** An independent review ran the misses that `079fca2` did not have, step by step and with single rules taken out. Seeds 6163, 9114 and 10021 had [one cause](more-rounds-pass-for-gains.md), and 10076 [another](edge-source-moves-the-sky.md), and those are mended. Three remained, until the rules above. In each, `079fca2` had gone further wrong, so that a safeguard gave up its gains.

- In seed 11052 it believed false delays, found phases of 32 degrees where the truth is 1, and was stopped for moving the sky. The phases are now of about a degree, and the image's error is lower than cleaning alone's, but its fluxes are worse. At the same depth its residual is 2.0% lower, which only just passes. Believing such delays moved the sky of other cases, which is worse.
- In seed 11090 it erased the flare, and was stopped for losing 82% of the brightness. The flare now stays, and the errors are clear, so a residual that is 7% lower passes. The false sources outside are not the cause: without the search the error is the same. Asking such runs to halve the residual would give up true gains, which in seed 12070 take the fluxes' error from 24% to 4%. Erasing flares was worse.
- In seed 12089 the gains follow a far source with either code. It stopped at the first round of the final clean, with a residual too high to excuse sources that had doubled. The final clean now goes on, and its residual excuses them. Running single commits showed that `33bc9f9`, which changed the outliers and the estimate of the noise, lets it go on. The gains were then still given up, for a shift, until `bae5af6` changed the solves from the first refinement on. Neither commit is at fault: these gains never settle, so any change sends them elsewhere, and both safeguards had caught them by chance.

A minor cycle of seed 6159 had reached 1e14 while these rules were being written. That did not happen again, with this code or `079fca2`, and no step of 120 other cases had a peak over 23 Jy/beam.

**Seed 33057 is mended.** Its errors were clear, so its gains were never held against cleaning alone. That comparison is now always made if a source is known outside the image, and phases of over 34 degrees could be a shift to it.
Such a run takes the reads of a clean more. The seed is in `test_it_is_no_worse_than_cleaning_alone`, and failed there before. The trial was not run again after this change.
