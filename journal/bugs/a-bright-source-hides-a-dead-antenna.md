# A dead antenna was kept beside a bright source

Script: `review5-dead-antenna-is-kept-beside-a-bright-source`. State: fixed, but for the cases under "Not covered". 6f4d27a4 keeps it too.

Found by: an independent review of [the test for dead antennas](dead-antenna-drowns-an-image.md).

**How it showed.** An H5parm gave one of 20 antennas 0.003 of the usual amplitude. Beside a source of 500 sigmas a sample, an ingest kept it and said nothing. A uniform image had about 100 times the noise.

**Cause.** `is_noise` counted the sky's change between channels as noise. To spare long baselines it also wanted the samples to be twice as large as the sound ones, so its limit was twice the sky's flux.

**Fix.** The sky is cancelled in two ways, and the lesser remainder is the noise. One takes out each row's strongest fringe, [as `--bits` does](bits-drown-a-field-with-bright-sources.md). The other subtracts the second parallel hand, which removes any unpolarised sky, even from one channel.
Samples that are no larger than the sound ones are dead if that remainder is ten times the usual and is uncorrelated along the channels, which fringes are not.

The table has 4,000 drawn cases that the rule was not tuned on. They have 1 to 128 channels, 20 to 256 rows, 0 to 40 sources of up to 10,000 sigmas, 5% polarisation, lines, smoothing and up to 40% flagged. In a third, the antenna's baselines are 30 times as long as the others.

| | dead ones kept before | now | sound ones dropped before | now |
|---|---|---|---|---|
| two hands | 391 of 1,349 | 49 | 0 of 1,272 | 0 |
| one hand | 193 of 677 | 151 | 0 of 702 | 0 |

**Tried in vain.** On a first set of 4,000, an earlier form dropped six sound antennas. Three had two channels, whose single step was fitted by its own turn. Three had 40 sources that looked like noise on long baselines, so a remainder that is as large as the sound samples themselves now counts as sky.
One of that set is still dropped, and named: it has one hand, 20 rows, 40 equal sources and the long baselines.

**Test.** In `tests/formats/test_applying.py`: `test_amplified_noise_is_told_beside_a_bright_source`, `test_noise_is_told_from_any_sky_on_long_baselines` and `test_an_ingest_finds_a_dead_antenna_beside_bright_sources`.

**Cost.** In a window of under 64 channels an ingest reads 256 rows for each antenna with small gains, where it read 64. Judging one takes 4 to 45 ms a hand, for 16 to 2,048 channels, and took 2 to 13. They are now read 16 at a time, so the memory no longer grows with their number.

**Not covered.** A dead antenna is kept if the sky that neither way cancels is over a tenth of its amplified noise. That takes several bright sources with fast fringes, or very few channels, and also a single hand or bright polarised flux. `test_noise_is_told_in_one_hand_beside_several_bright_sources_with_fast_fringes` is expected to fail. Linear prediction of up to eight fringes found only 6 more of the 200 above, at three times the cost.
