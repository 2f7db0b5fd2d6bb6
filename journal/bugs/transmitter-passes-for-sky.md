# A transmitter's interference passes for sky, and is put back for the final clean

Script: `outliers/selfcal-takes-interference-for-sky`. State: partly fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A transmitter filled one of 32 channels in a third of the dumps of 30 antennas. The run said "Some outliers are sky", and ended at 4.2 times the thermal noise, where `111f88ec` gave 1.0.

**Cause.** The [test for sky among the outliers](../sky-among-outliers.md) took every baseline's phase to be independent. Our simulators made such interference, but a real transmitter has one phase for each antenna.
The pixels of one dump's image are then exponentially distributed, and not normally, so the highest of them passed for a flare.

**Fix.** A fringe must also be [unlike a transmitter's](../sky-among-outliers.md#transmitters): `science/calibration/transmitters.py`. The script now gives 0.98.

Three more faults showed on [skies with six kinds of transmitter](../changing-skies.md).

| fault | fix |
|---|---|
| A transmitter left its dumps without good gains, and the dimmed source was spared as absorption | A negative fringe must be most of its outliers |
| A steady transmitter's dumps add up in the image, so its noise was underestimated and cleaning alone kept it | The noise is also summed along each baseline |
| It made false sources in cleaning alone, and true gains were given up for losing them | Before gains are given up, they are judged again beside cleaning alone without its interference |

**Review.** An independent review found that the fix erased a line of many sources, which [it no longer does](../sky-among-outliers.md#transmitters). It also found that beside a true flare, a transmitter was taken for a second one, and left 70 times the noise. That had two causes.
The search for faint flares took its highest peak, and now wants a flare to explain half of any loud times. And the first gains turned its phases into the brightest source's, so the second survey now takes no loud flare on a steady source that the first did not see.

**Test.** `tests/science/test_sky_among_outliers.py::test_a_transmitter_is_not_spared_and_a_line_beside_it_is`, and the first tests of `tests/science/test_changing_skies.py`.

**Cost.** One small fit for each bin that passes the older test. On about eight antennas or fewer, one dump of a transmitter can fit a place in the image as well as a flare does, and is then kept.

**Half of the band.** Such a transmitter is the median of its rows, so the solves keep it. It then passed for sky in three ways. The test is `test_a_transmitter_in_half_of_the_band_does_not_pass_for_sky`.

| sky | times the noise | cause | fix |
|---|---|---|---|
| 210 | 22, and now 0.9 | Its three dumps counted as the four that a line of many sources needs, since noise put stray outliers in the others | A dump counts by its share of the outliers |
| 301 | 15, and now 1.1 | The gains turned it into the brightest source. They were not set aside as following a flare, since that made the source only 18% brighter | The data's whole amplitude is judged, which no phase can raise |
| 103 | 3.6, and then 1.8 | The gains turned a part of it into that source, which so seemed to flare | A loud interval has a flare only if that source's rise explains half of its power |

Judging that by the brightness of all the sources together brought sky 103 to 0.9. But an independent review showed that a true flare of the brightest source then kept 61%, against 91% without it and 81% at 61a1122a.
So it was undone, and `tests/client/test_light_curves.py::test_the_brightest_source_keeps_a_loud_flare` guards against it.
The real fault was one of units: the rise was that of the uncorrected data, and the loudness that of the corrected. With both corrected, sky 103 ends at 0.9.

**In the first survey.** Before there are gains, a transmitter's best peak can explain as much of its power as a true flare's does. The first gains then turned all of it into that point.
The survey now passes over a loud run if a transmitter could give such a peak by chance, and its phases also scatter with over 2.5 times the variance of the steady sky's.
About 220 true lines and flares of `benchmarks.no_harm`, on five antennas or more, all passed. Those that a transmitter might have explained had at most 1.0 times that variance, and the three transmitters had 3, 13 and 26.

| sky | times the noise before | now | without its transmitter |
|---|---|---|---|
| 402 | 30 | 1.06 | not run |
| 13 | 39 | 11 | 15 |

The tests are `test_a_transmitter_in_one_dump_of_a_y_stays_out_of_the_image` and `test_a_transmitter_is_never_taken_for_a_flare_or_a_line`.

An independent review found that this deleted true flares in silence on 8 to 12 antennas, if their own dumps had 25 degrees more error than the rest.
So a flare's phases had also to be as bad as errors of 63 degrees would make them. That is [now 35 degrees, with twice the steady sky's variance](../sky-among-outliers.md#the-likelier-cause). It is first [judged by its beats with the steady sky](flare-is-deleted-as-interference.md), which brings sky 204 from 14 times the noise to 3.1.

**One that few antennas hear is still open.** Six of 24 antennas heard one over the whole band, for over half of the time. Where a track crossed a whole neighbourhood within that time, the burst had no edge by which to find it.
It raised only five of each antenna's 23 baselines, so no antenna's mean level reached the threshold either.
We tried rejecting a raised row of 2.5 times the model if both its antennas are as loud as a fifth of their baselines at the threshold would make them. Six such skies went from 20, 1.5, 7.1, 35, 2.7 and 3.9 times the noise to 1.1 or less.
But a bright jet that the model lacks also raises just the baselines among a few antennas, those that lie in a line across it. `test_a_ridge_of_sky_makes_no_antenna_loud` lost 8% of all its rows, where 0.5% is allowed, though four whole runs on jets did not change.
That would lose sky in silence, while these runs warn of their noise, so it was not kept. A remedy needs each baseline's levels across the neighbourhoods, which no pass keeps.
The expected failure is `test_a_lasting_transmitter_that_six_antennas_hear_does_bounded_harm`.

**A steady one beside slight gains is still open.** Sky 319 ends at 15 times the noise, with a warning. Cleaning alone puts its transmitter into the model from which the cycles start, so a false source seems to vary, and the judge gives up the gains.
The cycles make their own model only if outliers rule the dirty image, where a bright sky's sidelobes hide them. We tried holding them against the noise at which cleaning alone ended, and the sky reached 1.2, in 58 reads for 49.
But lines and flares are outliers too. `test_rejected_interference_does_not_vouch_for_gains_that_absorb_a_line` then kept its gains, and a flare on six antennas (903520) moved the sky. So it was not kept.
That sky now ends under 5 times the noise (`test_a_steady_transmitter_does_not_cost_a_run_its_slight_gains`), after changes to the solver and to cleaning that were not aimed at it. So others like it may still fail.

**Open.** Of 24 transmitters in one dump of 8 to 16 antennas, two are still taken for flares, where five were. They are about as loud as the sky, and end at 5.3 and 5.4 times the noise, with a warning.
The beats call at least one of them a transmitter, but its fringe is as good as that of a flare under an ionosphere, and so it is kept.
Beside a steady sky that is under the noise of a sample, such a one can be far louder, and has left up to 232 times the noise, with a warning. The data [cannot tell it from a flare](flare-is-deleted-as-interference.md). If it stays among the outliers it may cost the run its gains too.
A stricter test [deleted true flares](../sky-among-outliers.md#the-likelier-cause). The expected failure is `test_a_transmitter_whose_phases_fit_a_place_by_chance_does_bounded_harm`.

**Tried in vain.** Judging a sample by its row's lower quartile would keep the clean half of the band for the solves. Three skies went from 9.0, 4.8 and 4.8 times the noise to 4.3, 1.9 and 4.4, but one of them gave up its gains, and a fourth went from 2.2 to 3.4.
