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
| 103 | 3.6, and now 1.8 | The gains turned a part of it into that source, which so seemed to flare | A loud interval has a flare only if that source's rise explains half of its power |

Judging that by the brightness of all the sources together brought sky 103 to 0.9. But an independent review showed that a true flare of the brightest source then kept 61%, against 91% without it and 81% at 61a1122a.
So it was undone, and that seed is expected to fail. The other figures for unseen skies were measured before it was undone. `tests/client/test_light_curves.py::test_the_brightest_source_keeps_a_loud_flare` guards against it.

**Open.** Three kinds still stay in. The expected failure for the first two is `test_a_transmitter_is_never_taken_for_a_flare_or_a_line`.

- On 12 antennas, one that fills a single dump can pass the first survey as a flare, since its best peak explains as much as a true flare's does before there are gains. Sky 204 ends at 13.6 times the noise, with a warning, and had 13.5 by the same path at 61a1122a. Such a one on a Y of 27 antennas left 30 times the noise in both, and was not traced.
- One whose phases never change can pass the first survey as a line near the phase centre. That was seen once, on 12 antennas. Before there are gains, it equals a true line with steady errors of phase.
- One that only six of 24 antennas hear, over the whole band and for over half of the time, is rejected only in part. The review had 31 times the noise, with a warning, and 71 at 61a1122a. Its expected failure is `test_a_lasting_transmitter_that_six_antennas_hear_stays_out`.

**Tried in vain.** Judging a sample by its row's lower quartile would keep the clean half of the band for the solves. Three skies went from 9.0, 4.8 and 4.8 times the noise to 4.3, 1.9 and 4.4, but one of them gave up its gains, and a fourth went from 2.2 to 3.4.
