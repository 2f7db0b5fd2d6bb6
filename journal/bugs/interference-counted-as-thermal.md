# Interference and far sources were counted as thermal noise, and some bursts were kept

Scripts: `science/interference-counted-as-thermal`. State: fixed for files that have two hands.

Found by: the independent review of commit 30df955.

**How it showed.** Bursts in 3 of 100 dumps of an evenly spaced array left a residual of 3.6 times the thermal noise, and the run reported 1.01. An independent review then found that a source of 100 sigma, twenty fields out, made the estimate up to 95 times too high, and that a burst of four dumps or more was kept.

**Cause.** The estimate was a plain mean of squares of second differences, which cancel only a sky that changes slowly from channel to channel. A row was compared with its nearest rows in the uv plane. Those were the same dump's redundant baselines, or its own baseline's next dumps, and held the same burst.

**Fix.** For the noise:

- A pass gathers a histogram of the squares, and takes their mean without those that are over 10 to 20 times that mean. A second histogram, of the samples that are closest in uv, gives the estimate if it is clearly lower.
- Before a difference is taken, the fringe that the samples around it show is stopped. Its rate is measured without the difference's own samples, so it fits none of their noise.
- In a row of 24 channels or more, linear prediction cancels up to four fringes. What it leaves replaces the row's differences if it is 30 times less, and every row's if it is six times less in most of a neighbourhood's, and in over 16.
- In a row of 8 to 23 channels, it predicts from adjacent channels, forwards and backwards. It must then win before its taps' gain is divided out, since smoothed noise is partly predictable too.

| channels | sources outside the image | estimate over truth, before | now |
|---|---|---|---|
| 16 | one of 10 sigma | 2.8 | 0.99 |
| 1, 4, 16 and 128 | one of 100 sigma | 20, 95, 95 and 36 | 1.16, 1.15, 0.98 and 1.00 |
| 8 to 128 | one of 1 to 3 sigma | 1.2 to 2.1 | 1.2 to 1.4 |
| 32 | two of 100 sigma, and three | not measured | 1.00 and 1.00 |

The last changes to prediction gave these, with a tenth of the samples flagged. The estimates of noise alone, smoothed or not, changed by 0.01 at most.

| channels | sources outside the image | before them | now |
|---|---|---|---|
| 8 and 16 | two of 100 sigma | 107 and 120 | 0.89 and 0.92 |
| 8 and 16 | four of 100 sigma | 171 and 186 | 1.21 and 1.17 |
| 8 and 16 | two of 100 sigma, with Hanning smoothing | 107 and 120 | 0.33 and 0.24 |
| 8, 16 and 24 | two of 10 sigma | 12, 13 and 7.4 | 1.25, 2.6 and 0.83 |
| 8 and 16 | two of 3 sigma | 3.5 and 4.1 | 3.0 and 2.5 |
| 24, 32 and 128 | two of 3 sigma | 3.4, 1.9 and 2.3 | 0.84, 0.95 and 0.97 |

For bursts, the redundant baselines of one dump count as one neighbour. A run of four or more raised dumps on one baseline is rejected too, if at either end it leaps from two quiet dumps to a level that it keeps. The sky changes smoothly along a track, and no row of twelve drawn ridges was taken for such a run.

**Test.** `tests/science/test_thermal_noise.py::test_interference_is_not_taken_for_noise`, `::test_a_very_bright_source_twenty_fields_out_is_not_taken_for_noise`, `::test_several_sources_far_outside_are_not_taken_for_noise`, `::test_several_sources_far_outside_are_not_taken_for_noise_in_a_few_channels`, `::test_two_sources_far_outside_are_not_taken_for_noise`, `tests/science/test_outliers.py::test_a_burst_that_lasts_for_many_dumps_is_rejected`, `::test_a_ridge_of_sky_is_no_long_burst`

**Cost.** Looking for outliers sorts each block's rows once more, and twice if some are raised. Measuring the noise takes more work for each of the 8,192 samples that a neighbourhood gives. Data whose weights overstate a minority of samples more than tenfold get an estimate that is too low. A flare with a sudden start is now an outlier however long it lasts, until a self-calibration finds that [its outliers add up to a source](outliers-erase-sources.md).

**What Stokes I cannot show.** Any 2n values along a row, noise included, are exactly the sum of n fringes that may grow or fade. So a row of few channels cannot tell several far sources from noise. Under 8 channels have no prediction. With under 24, sources of up to about 10 sigma are not cancelled, as prediction must win by a wide margin or smoothed noise would pass for sky. Predicting from a baseline's neighbouring dumps has not been tried. Hanning smoothing makes the estimate too low in so few channels, with sources or without: 0.26 with 8 channels and 0.6 with 16 for noise alone, as it was before.

Three kinds of long burst are kept by a first pass, because other things give the very same row. One that is under 2.5 times the model is also a jump in a gain, which the image must show if it is to be solved. One that fills whole scans, or that rises and falls smoothly, is also a ridge of sky. `test_a_run_that_a_wrong_gain_or_a_pause_can_explain_is_kept` holds the first two. One that fills over three quarters of a neighbourhood sets the level by which it is judged.

**Review.** An independent review self-calibrated 13 skies with a flare of 4 to 10 dumps, of 0.01 to 2 Jy, before and after the fix. The rule for long bursts made none of them fainter by over 0.002 Jy. The two worst lost about 80% of their flux both before and after, which was [another fault](outliers-erase-sources.md). With that fixed, they keep at least 93% of what cleaning alone gives. The test of a long burst is stricter than the expected failure that it replaces: it has four bursts, and wants no other row rejected. The antennas that it now passes are those that a gridder passes.

**Second fix.** Ingest [bounds the noise by Stokes V or Q](../noise-at-ingest.md), and long bursts are found by [the levels of the pass before](../gradual-outliers.md). `test_nor_are_they_in_fewer_channels` and `test_nor_does_it_in_a_few_channels` now have a Stokes V, and pass, as does `test_any_long_burst_is_rejected`.
Data with only Stokes I have no such bounds unless their sender declares `noise` in the contents. Nor have those that were ingested earlier.

**Review of the second fix.** An independent review found two faults, and mended them.

- A polarised source's fringes, or its Faraday rotation, can have the variogram of Hanning smoothing. The lower bound then raised a right estimate by 2.4 to 62 times, in 53 of 216 simulated cases.
  Smoothing must now show in the amplitudes too, and a bound of over 25 times a pass's own variance is ignored. All 216, on which that was designed, are within 5% (`test_the_fringes_of_a_polarised_sky_are_not_taken_for_smoothing`). A polarised sky can still make the upper bound too high to help.
- On an east-west array, a jet raises all the baselines of a few dumps, so the levels rejected it and it never entered the model. Three of ten such skies had errors of 19.0, 7.9 and 14.8 sigmas, and the first two gave up their gains.
  Where a dump's rows lie on a line, a loud row must now also be abrupt, rough across its channels, or 2.5 times the model. They have 13.0, 1.1 and 6.8 (`test_nor_is_it_rejected_while_it_fills_the_fan_beam_of_an_east_west_array`).
  Without the roughness, `test_a_refinement_hands_a_smooth_burst_to_the_next_pass` left 5.1 times the noise. The rule needs four rows of the dump in one neighbourhood, so it may not protect a jet in a very large image.

**Files with only Stokes I.** Ingest now looks for Hanning smoothing in Stokes I itself. Since that holds the sky, it gives bounds only if the variogram is within 0.03 of smoothed noise's at each lag.
Of 400 random skies with 8 to 32 channels, none passed for smoothed when it was not. Smoothed, 136 got bounds, and for nine in ten of those the lower one was 0.99 to 1.07 of the true noise. The highest was 10 times it, and a pass ignores a bound so far above its own estimate.
The test is `tests/formats/test_noise.py::test_smoothing_does_not_hide_the_noise_of_a_file_with_only_stokes_i`. It costs such a file's ingest the same 16,384 samples as any other's.

**What is open.** With only Stokes I, smoothing still hides the noise of a few channels if the sky changes across them, or if the data were pushed with no `noise`. Several far sources still raise the estimate there.
The lower quartile of each row's windowed delay spectrum was tried for those. With two fringes of 3 sigmas in 16 channels it gave 1.29 times the truth, where differences give 2.5. But it gave 0.21 for smoothed noise, where they give 0.6, and 68 for two bright fringes in four channels. So it was not kept.
The expected failures are the two tests marked `ONLY_STOKES_I` in `tests/science/test_thermal_noise.py`.
