# Self-calibration can lower the residual and still give a worse image

Scripts: none. State: fixed, but for [what is left](#what-is-left).

Found by: the project's trials of self-calibration.

**How it showed.** In a few of each hundred cases of [the trial](../no-harm-trial.md), which lists them, the image was further from the true sky than that of cleaning alone. With the rules on this page it was in 5 of 300. Since [the survey](../sky-survey.md) it is in 1 of 300: see [what is left](#what-is-left).

**Cause.** The safeguards see the residual, and the sources that stand clear of it. In these cases no model can describe the data, because of a line, a flare or a source too far outside to be found, or so few dumps constrain it that many models fit. The gains then absorb part of what is left. The residual falls, the sources that stand clear of it keep what the rules ask, and the error lies in components that the data do not contradict.

**Fix.** Three rules came from the figures of 240 random cases, and of 180 more, nearly all with a far source or a flare.

- Gains must settle. In seeds 9161, 12089, 20175 and 21256 the search had found several aliases of one far source, and each of the last two solves still changed the gains by over 0.3 radians. No case that the gains had helped did so twice beside several such sources. A run with two changes of over 0.25 radians beside them now gives cleaning alone (`safeguards.gains_wander`).
- Errors that the first solves did not show are not clear beside several sources outside. This mends seed 11090. Its significance is just that of true gains in the test of a flare, so asking for more failed that test, and only the false sources tell the two apart. The rule rests on few cases.
- While the final clean still lowers the residual by a tenth, a lead of 2% at the same depth is chance, so it must be 10%. Seed 11052 lay on the old limit: it passed with `1b89120`, and failed with `1ba19d1`.

These rules were chosen from runs in one process that [did not always take a cluster's steps](far-source-still-draws-the-gains.md). On a cluster, seed 12089 was still ruined, and it needed a fourth rule, which that page gives.

For earlier causes, see [flares](outliers-erase-sources.md), [the edge](edge-source-moves-the-sky.md) and [the depth of the comparison](more-rounds-pass-for-gains.md).

**Why rules were not enough.** In some cases a far source is absorbed by gains that do settle. A lower residual with the same clear sources is also just what true gains give, and we found no figure of the two images that tells these cases from good ones. That is no proof that none exists. Making the cycles' model from nothing, with the first gains, was tried on 200 cases. It left four misses, made 17 images over 10% worse and 15 better, and was dropped.

With a cluster's steps, 5 of 200 new cases came to harm. The worst is seed 33057, whose fluxes are 73% off where cleaning alone has 19%.
It passes as plainly better, against its shallow first model. Held against a full clean, it gives up its gains. It has since been mended, as the end of this page says.
Gains for errors of 55 or 60 degrees can also leave a better image that lies over a tenth of a beam further off. Seed 12089's array and sky, with 16 other draws of its errors, had one whose fluxes went from 27% to 38% off while its error halved.

**Beside a plain clean.** An independent tester found that seeds 3051 and 10037 are worse than `invert --niter`, although they are no worse than cleaning with the run's own settings. Their fluxes are 58% and 20% off, where a plain clean has 46% and 12%. The first has no gains at all, and the second has since been mended.
The cause is that self-calibration cleans a wide band with Gaussians too, which does worse here beside a bright source just beyond the edge. With `--no-multiscale` they have 47% and 7%, though the first's error is still 7% above the plain clean's. Of 20 other wide bands with such a source, Gaussians harmed the clean of three and helped one.
We tried keeping Gaussians half a width or a whole one from the edge, raising `_CUT_EDGES` to 8, `_MIN_RESPONSE` to 0.5, and `_PREFERENCE` to 1.3. Each helped some of six cases, but none mended both seeds, or seed 3051's error. The default stays, since diffuse emission needs it.

**Test.** Seeds 12089, 21256 and 11090 in `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone`. In `tests/workflows/test_comparison.py`, `test_gains_must_settle_if_several_sources_were_found_outside` and `test_a_clean_that_is_still_falling_needs_a_clear_lead_at_the_same_depth`. Since the survey, also seeds 200001 and 41251 in the first of these, and seed 3051 of `test_beside_a_source_on_the_edge_it_is_no_worse_than_a_plain_clean`.

**Cost.** Seed 21481 gives up gains that had lowered its error from 19.2 to 17.8 sigmas, and raised that of its fluxes from 11% to 14%.

**Review.** An independent review ran the misses that `079fca2` did not have, step by step and with single rules taken out. Seeds 6163, 9114 and 10021 had [one cause](more-rounds-pass-for-gains.md), and 10076 [another](edge-source-moves-the-sky.md), and those are mended. Three remained, until the rules above. In each, `079fca2` had gone further wrong, so that a safeguard gave up its gains.

- In seed 11052 it believed false delays, found phases of 32 degrees where the truth is 1, and was stopped for moving the sky. The phases are now of about a degree, and the image's error is lower than cleaning alone's, but its fluxes are worse. At the same depth its residual is 2.0% lower, which only just passes. Believing such delays moved the sky of other cases, which is worse.
- In seed 11090 it erased the flare, and was stopped for losing 82% of the brightness. The flare now stays, and the errors are clear, so a residual that is 7% lower passes. The false sources outside are not the cause: without the search the error is the same. Asking such runs to halve the residual would give up true gains, which in seed 12070 take the fluxes' error from 24% to 4%. Erasing flares was worse.
- In seed 12089 the gains follow a far source with either code. It stopped at the first round of the final clean, with a residual too high to excuse sources that had doubled. The final clean now goes on, and its residual excuses them. Running single commits showed that `33bc9f9`, which changed the outliers and the estimate of the noise, lets it go on. The gains were then still given up, for a shift, until `bae5af6` changed the solves from the first refinement on. Neither commit is at fault: these gains never settle, so any change sends them elsewhere, and both safeguards had caught them by chance.

A minor cycle of seed 6159 had reached 1e14 while these rules were being written. That did not happen again, with this code or `079fca2`, and no step of 120 other cases had a peak over 23 Jy/beam.

**Seed 33057 is mended.** Its errors were clear, so its gains were never held against cleaning alone. That comparison is now always made if a source is known outside the image, and phases of over 34 degrees could be a shift to it.
Such a run takes the reads of a clean more. The seed is in `test_it_is_no_worse_than_cleaning_alone`, and failed there before.

## A fair comparison

**Cause.** Most of the misses that were left had never been compared with cleaning alone on equal terms.

- The final clean went on from the cycles' model if the run was thinned, or had a line, a flare or much interference. That model had had many more rounds than cleaning alone, which lower any residual, and it kept what had been fitted to a sample or to data without their outliers. Seed 20180 has no errors at all, and passed in this way.
- Clear errors excused a run from the comparison, even if its residual was 300 times the noise, and higher than that of cleaning alone, as in seed 40065.
- A flare can itself make errors look clear. Seed 33069 has none, and its phases were of 21 degrees.

**Fix.** It adds no new threshold. "At the noise" is the 1.3 times the thermal noise at which a run warns.

- The final clean begins again from the dirty image beside a line or a flare. If the errors are not clear, or the model grew from cleaning alone, it also does if it has Gaussians or the cycles ended above the noise (`drop_doubtful_model`). It then differs from cleaning alone only by the gains.
- A final clean that stops by itself above the noise is held against cleaning alone, however clear the errors are.
- Beside a line or a flare, clear errors count only if the cycles, which leave out the outliers, reached the noise.

The workflow has the new field `is_strict`, so that a run which an earlier version began keeps its steps, and with them the old rules. With it false, 160 runs with random findings took exactly the steps and operations of `b46a35e`.

**Evidence.** Of the 25 known misses that `b46a35e` still had, 14 are mended. The rules were chosen with those in view. Of 300 new seeds, from 50000, it harmed five, and three of those remain, with no new one. The worst that was mended had an error of 80 sigmas, where cleaning alone has 32.
Of the 300, 86 end before any of these rules can apply, and were run only once. Among the other 214, seven images became over 5% better and seven over 5% worse, and the geometric mean of their errors went from 0.554 to 0.551 of cleaning alone's.

**Test.** Seeds 10102, 50251, 33103 and 33069 in `test_it_is_no_worse_than_cleaning_alone`, and 10037 beside a plain clean. In `tests/workflows/test_comparison.py`, `test_the_final_clean_begins_again_unless_the_cycles_plainly_worked`, `test_clear_errors_excuse_no_comparison_while_the_residual_is_above_the_noise`, `test_beside_a_line_or_a_flare_clear_errors_must_explain_the_residual`, and `test_a_run_that_an_earlier_version_began_takes_no_step_that_it_would_not_have`.

**Cost.** Those 214 runs read the data 17.7 times on average, where they took 16.3. A run with clear errors that ends above the noise, as those of real data often do, takes the reads of a clean more, which are up to 13.
They kept gains in 125 cases, where they had in 135. Seed 50282 gives up gains that had lowered its error from 7.4 to 4.8 sigmas. Seed 50019 keeps them, but has 2.4 sigmas where it had 1.7, and cleaning alone has 3.0.

**Tried and dropped.** Beginning again whenever the cycles ended above the noise let seed 10102 keep its gains, but left a steady sky with clear errors at 1.32 times the noise, which failed a test of quality. Beginning again for all slight errors, even with points alone and at the noise, gave up true gains of 5 degrees in another.
Asking the final image, and not the cycles, to reach the noise beside a line or a flare mended seed 20066, but gave up true gains in the test of a flare.
Asking gains to settle beside a single source outside, or whenever the first solves showed no clear errors, mended seeds 40069 and 41251, and changed none of the 300. But true gains of faint data do not settle either.
With 30 degrees of error added to the real ALMA set, each of the last solves changed them by over 0.3 radians, and the rule gave up gains that halve the residual.

## The two worst misses

**Causes.** Neither came from the bandpass.

- In seed 50295 a line in one of four channels raised the estimate of the thermal noise to 3.7 mJy/beam, although cleaning alone had reached 1.6. The cycles swung, and ended at 2.8, which passed for the noise. So the final clean kept their model, and its many rounds passed for good gains.
- In seed 40069 a flare made outliers of seven eighths of one dump's rows. The search for large delays judged the other rows by the noise of all the dumps, whose variance was an eighth of theirs, and found delays of up to 20 radians.
  Those scattered the flare, so that the image of the outliers showed 0.26 Jy of its 1.24, and it was left out as interference.

**Fix.** It adds no threshold and no stored field.

- What cleaning alone has left is a second limit on the noise, when the run asks whether its cycles reached it. Only runs with `is_strict` ask that, so others keep their steps.
- In an interval that is mostly outliers, the search for delays uses that interval's own noise, as Newton's step already did.

**Evidence.** Seed 50295 now gives the image of cleaning alone. Seed 40069 keeps its flare: its error goes from 48 to 28 sigmas and that of its fluxes from 44% to 7.5%, where cleaning alone has 119 and 21%.
Of 260 new seeds, six came to harm before and five of those do now. Seed 61038 is mended, and no other image's figures changed.

**Test.** Both seeds in `test_it_is_no_worse_than_cleaning_alone`, `test_no_delay_is_fitted_to_the_misfit_of_an_interval_that_is_mostly_outliers` beside it, and `test_cycles_that_end_far_above_cleaning_alone_are_not_at_the_noise` in `tests/workflows/test_comparison.py`.

**Cost.** A run whose cycles end far above cleaning alone begins its final clean again. In seeds 50295 and 61038 that took no more reads. Seed 40069 takes 24 where it took 22.

**Tried and dropped.** Searching every interval by its own noise also mended seed 40069, and brought no miss in the 260. But it brought back seed 20175, whose fluxes were then 65% off where cleaning alone has 47%.
It is false delays that make that seed's gains wander, and only that makes the run give them up, so its safeguard works by chance.
Holding the antennas' common bandpass at 1 in each channel mended seed 41299, but not 40100 or 21143. It would leave a true common ripple uncorrected, so it was not taken further.

## Gains that followed a line or a flare

**Causes.** There were three, and each shows in the gains themselves.

- A source that shines in one dump or channel is absent from the others, where the phases that fit it are random. Its direction's phases grew to between 1 and 2 radians, and so took it out of the data. If it had no direction, but was most of the rest of the sky, the common gains followed it instead, as in seed 21457.
- The bandpass followed a line. In seed 20066 an eighth of the samples, as many as its channel has, were outliers. That bin got phases of 0.6 radians, which the final clean then applied to all its samples.
- A line or a flare that made no outliers was never known, so its run had the rules of a steady sky.

**Fix.** Errors differ between antennas, and the sky's own changes do not. The first two rules hold for cautious solves, which are those of self-calibration.

- A part of the image varies if the antennas' common step, beyond its noise, is over half its brightness (`refinement._varies`). It then has no gains of its own, and no say in the common ones while another part is steady.
  In the first steps of two skies with true errors in two directions, of 10 and 40 degrees, that figure was at most 0.14. Most lines and flares among the misses gave 0.6 to 3.3.
- A bin in which most antennas ask for three times as much as in the 15 bins around takes its neighbours' gains (`refinement._bins_of_lines`). One antenna's notch and a ripple that all share are still corrected.
- A run whose last solve saw a part vary has the rules for a line or a flare. It reads that from the new statistic `varying_sources`, which the steps of earlier versions lack, so those replay as they did.

**Evidence.** Of the 20 known misses, 15 are mended, and the rules were chosen with those in view. Three keep their gains: seed 20066's error goes from 37 to 9.1 sigmas, where the same data without errors give 9.0. The other twelve give the image of cleaning alone.
Of 300 new seeds, from 310000, six came to harm before and five of those do now, with no new one. The gain is larger among lines and flares. The first two rules took the misses from five to one among the 111 such cases from 301000 to 301699 that are not thinned.
In 14 variants of the real sets no solve saw a source vary. Ten were also run with `195586e`, and had the same residuals, fluxes and passes.

**Test.** Seeds 41299, 21457, 21143, 40083 and 61476 in `test_it_is_no_worse_than_cleaning_alone`. Beside it, `test_no_gains_follow_a_flare`, `test_the_bandpass_does_not_follow_a_line`, `test_a_line_that_is_left_out_as_outliers_gets_the_bandpass_of_its_neighbours`, and three tests that true errors are still followed.
In `tests/workflows/test_comparison.py`, the cases with `varying_sources`. The test of a branch whose parent's gains had not settled now looks for its verdict among all the warnings, since seed 20175 gives one about its outliers first.

**Cost.** The 300 runs read the data 15.8 times where they took 15.5, and 110 keep gains where 114 did. Six images became over 5% worse and one better, though none of the six is over 5% worse than cleaning alone.
An artefact of a far source can pass for a varying source. So seed 310042 gives up gains that had lowered its error from 30 to 8 sigmas, since they left 53% of the residual. Seed 310257 gives up gains that had lowered it from 8.6 to 2.6.
A narrow feature that all the antennas share is not corrected, nor is a source whose beam changes it by over half.
An independent tester then found that the first two rules also took [a changing ionosphere](ionosphere-passes-for-a-flare.md) and [narrow errors of the antennas](antennas-own-narrow-errors-pass-for-a-line.md) for the sky.

**Tried and dropped.** Holding every direction's common amplitude still mended fewer misses, since the phases went on absorbing, and it would leave a turning beam uncorrected. Limiting the common bandpass to what independent antennas give by chance left seeds 20066 and 40100.
Having no directions inside the image mended most misses, but the trial has no true errors in directions, and real data do.

## What is left

Most misses had a bright source on the edge or outside, and no rule could tell their gains from good ones. [The survey](../sky-survey.md) puts such sources, and lines and flares, into the model before the first solve.
[The known misses](../known-misses.md) that remained were then traced. Seeds 60005, 810006 and 820140 are mended, and so is the flare of 33033. The rest of that seed's miss is a shift that its long track could show, but which the run does not look for, and 800213's is the scatter of cleaning a line.

- A flare that is a hundred times the steady sky, as in [seed 820061](../known-misses.md#seed-820061), is now placed rightly and keeps its gains.
- Seeds 840229 and 800213 are mended by [restoring lines and flares](../restored-transients.md). Seed 840098, whose flare cannot be placed, is mended by [drawing its strip](../flares-on-strips.md).
- Right gains alone cannot meet the aim. In seeds 61495 and 301557, cleaning the same sky with no errors at all leaves 25% more error than cleaning it with them, presumably since the errors dim a flare's artefacts.
- With four channels, a line or a far source still raises the estimate of the thermal noise.
- Under a firm limit on reads there is seldom room to begin again, and clear errors still excuse the comparison. A run with a `--model` keeps that model, and its own test of whether to compare. The trial has neither kind.

**Review of the misses.** [An independent review](../replaced-tests.md#gradual-outliers-the-survey-of-the-sky-and-the-limits-of-cleaning) closed seeds 50251, 301557 and 61495, but not 33033 or 800213.

That review came before those two were traced. The new tests are those of flares in `tests/science/test_sky_survey.py`, and `test_the_delays_of_a_misplaced_flare_do_not_move_the_sky` and `test_gains_beside_a_bright_line_do_the_steady_sky_no_harm` in `tests/science/test_no_harm.py`.
