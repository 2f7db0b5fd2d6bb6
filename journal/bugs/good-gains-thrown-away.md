# Good gains were given up because the model's total flux had fallen

Scripts: `science/good-gains-thrown-away`. State: partly fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Gains took an image's error from 2.03 to 1.27 times the noise, and were given up "because the model had 4.89 Jy with gains and 5.19 without". The truth was 3.5 Jy.

**Cause.** The safeguard compared the models' total fluxes, which an array with few short baselines hardly measures.

**Fix.** Restoring compares the two restored images at the sources of the one without gains (`SourceSums`). A gain at one source does not make up for a loss at another. A halved residual used to excuse any loss, and now excuses 10%, unless sources outside the image were subtracted.

**Test.** `tests/workflows/test_safeguards.py::test_gains_are_kept_only_if_they_improve_the_image`

**Cost.** The last step reads up to two more images.

**Review.** An independent review found that the false peaks of large phase errors [counted as lost sources](large-phase-errors-left-uncorrected.md). The changed test keeps its five cases and their outcomes, and is as strict.

## Five more causes

[The trial](../no-harm-trial.md) now counts the runs that keep no gains although cleaning alone has over 1.5 times the error that the true gains give. Those, and 14 dishes on an east-west line with a double radio galaxy and a standing wave, showed these.

| cause | fix | error in sigmas, before and after | test |
|---|---|---|---|
| True gains lay bare what the model of cleaning alone had absorbed, and the noise rose 3.5 times. That passed for divergence | cleaning alone does not count as the quietest round | two of eight galaxies: 5.39 to 1.48, and 6.12 to 4.38 | `test_gains_that_bare_what_cleaning_alone_had_absorbed_have_not_diverged` |
| A smaller such rise ended the cycle, with half of the errors corrected | the cycle goes on | seed 750045: 3.09 to 2.20 | `test_nor_do_they_end_the_cycle_that_follows_cleaning_alone` |
| The delays moved the sky 0.17 beams to its true place, which counted as 28% lost | a shift that delays have shown is allowed for | 730062: 11.0 to 1.08 | `test_what_true_gains_take_from_a_pixel_is_not_counted_as_lost` |
| Interference had brightened a source by 4.5% | a halved residual excuses the level of the residual without gains | 730113: 21.5 to 1.04 | the same |
| A cycle ended just after the delays had moved the sky | it goes on until the model has followed | 730120: 6.69 to 5.19 | `test_a_cycle_goes_on_until_its_model_has_followed_a_centred_sky` |

**A run that kept no gains also rejected no interference.** If its residual is not known to be at the noise, one more pass now images the outliers. If they matter and are no sky, the series `flagged` cleans again without them.
Interference of one phase adds up to a source at the centre. Where the sky is blank without it, the survey tells it from a line or a flare, since under a tenth of the baselines see it at any time and channel.
`test_interference_is_flagged_although_the_run_found_nothing_to_clean` is back.

Going on in a thinned cycle too took the run of `tests/test_thinning.py` from 7.67 reads to 8.01, over its budget. There the next cycle does it.

**Tried and dropped.** In seed 730120 the delays move the sky to and fro. Allowing one move gave it 2.83 sigmas, but made 7 of 20 other such cases over 20% worse, and allowing two gave it 6.98.
Seed 700205 has 8 Jy of diffuse emission, and its first, shallow model gives phases of 41 degrees where the truth is 15. Cleaning alone first takes it from 37 to 6.7 sigmas, but only a higher bar for clear errors would send it there, and that took another run from 19 reads to 31.

That seed, 700039, 800184 and 810174 [now keep their gains](../known-misses.md), though two are not near the ideal. The test is `test_good_gains_are_not_given_up`.

**Review of those fixes.** An independent review found that the excuse for interference had no bound. It grew as the image with gains lost its sources, so a blank image was excused a loss of 61%, and kept gains that no source had measured.
It is now at most a fifth (`test_interference_does_not_excuse_the_loss_of_every_source`). A resolved source that brightens smoothly for a quarter of the track escaped the survey, and that run gave up its gains: an error of 13.9 sigmas, where the true gains give 9.6.

## Ghosts that counted as lost sources

In seed 820145, steady errors on eight antennas dimmed a source of 2.7 Jy to 1.45, and made false peaks of up to 0.64. Cleaning alone took those for sources, so its residual did not show their height, and true gains lost 22% of the brightness.
A peak of that image now counts only if it is higher than the solved errors could make a false one (`safeguards.ghost_share`), or than half of the brightest. The loss is then 5.8%.
The test is `test_the_ghosts_of_large_steady_errors_are_not_counted_as_lost_sources`. My first formula forgot that the errors also dim the brightest source, and left 21%.

[Placing the sky](../steady-errors.md) had by itself let that seed keep its gains, but only because a shift excuses some loss. It also mended seeds 840263 and 910280.

**What is left.** Seed 820145 ends at 17.3 sigmas, where the true gains give 1.4, since its cycles stop far above the noise.

## A rival with more rounds

Seed 840215's final clean stopped at the noise after 7 rounds. Cleaning alone came later, had 12, and so won with a residual of 1.23 mJy/beam against 1.41. After 7 it had 2.46.
A clean that began again and has reached the noise now also passes if it is over a round ahead of its rival at the same depth, by the 10% that the judge already takes for a round. The error is 1.67 sigmas, where it was 2.26 and the true gains give 1.37, and it costs no read.
Skipping no round gave 1.51, for 3 more reads, but [again](../known-misses.md#what-failed) let seed 33103 keep harmful gains: 2.60 against 2.22. That seed still gives them up.
At 32d87d02 seed 820145 has 15.2 sigmas. So has seed 871081, which had 8.9 at 4e43bd98, and whose true gains give 1.2. The expected failure is `test_eight_antennas_in_a_line_leave_a_bounded_shift_of_the_sky`.

## The misses on sparse arrays are mostly a shift

Three remedies were tried, and none was kept. The first [fits points between pixels](bright-point-near-the-edge.md) in every round, and made a false flare in another sky. The last two columns were measured with it. Errors are in sigmas.

| seed | now | five cycles | that fit | and no directions | that fit, less the best shift of the whole sky |
|---|---|---|---|---|---|
| 820145 | 15.2 | 9.91, for 11 more reads | 9.74 | 9.72 | 2.54 |
| 871081 | 4.62 | | 7.40 | 7.31 | 1.58 |
| 909241 | 4.52 | 4.50 | 2.40 | 4.39 | 1.01 |
| 909226 | 3.67 | 3.69 | 3.53 | 3.51 | 1.44 |
| 909196 | 3.17 | | 3.17 | 4.18 | 2.66 |
| 33033 | 2.25 | 2.33 | 2.05 | 2.15 | 1.08 |

In all but 909196, most of the error is thus a shift of 0.01 to 0.04 beams, which the phases absorb and the residual cannot show. Only [a better measure of the sky's place](../steady-errors.md) would mend that.
In 909196, cleaning alone absorbs the errors of six antennas first, and the solves then find under half of their phases.
The five seeds other than 820145 have their expected failures in `tests/science/test_sparse_misses.py`.

### How much of that shift the data can decide

We fitted the shift by generalised least squares to every visibility's phase, given the true sky, the true variances of the errors, and no wraps. No run can do better on average. The figures are the error that this shift alone gives the image, in sigmas.

| seed | band | expected of that fit | with this seed's gains and noise | the run's whole error | with a lower bar for delays |
|---|---|---|---|---|---|
| 820145 | 1% | 3.53 | 6.82 | 9.96 | 9.96 |
| 33033 | 1% | 3.82 | 1.86 | 2.25 | 2.25 |
| 909226 | 7% | 1.29 | 1.19 | 3.63 | 3.63 |
| 909241 | 15% | 0.73 | 0.37 | 4.52 | 2.24 |
| 909196 | 15% | 0.24 | 0.17 | 3.17 | 3.17 |
| 871081 | 40% | 0.21 | 0.19 | 7.91 | 7.91 |

So the data cannot bring 820145 or 33033 to their tests' limits of 2.1 and 1.7. They could place the other four if the sky's spectra were known, but a run must fit those too.
In the last column, delays moved the sky at a chi squared of 6 for 25, and if a shift explained a tenth of them for a half. One seed gained, none met its limit, and real clocks would more easily move the sky. It was not kept.
