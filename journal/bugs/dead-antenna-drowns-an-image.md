# A dead antenna drowned an image, by most routes

Scripts: files/dead-antenna-drowns-an-image-of-many-directions. State: fixed, but for the case under "Not covered".

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** DP3 left an antenna that gave only noise unflagged, with amplitudes near 1e-4. Through all the directions, the image had over a thousand times the thermal noise. Uniform weights did the same after an ingest.

**Cause.** [The earlier fix](dead-antenna-keeps-its-weights.md) scaled the weights at ingest. That helps only where the scaled weights are used.

**Fix.** A gain is dead if dividing by it leaves its samples over ten times as noisy as the others. The usual amplitude is the upper quartile of the antennas', at that time, channel, feed and direction, since a median would fail once half of an array is dead.
An ingest reads up to 64 rows for each antenna that has amplitudes under a tenth of the usual, and measures their corrected noise between neighbouring channels. It flags the small gains of the noisy ones only, names them, and records them, so that an export flags the same samples.
An image of all directions flags any amplitude under a hundredth, which allows an antenna's raw noise to be ten times less than the others'. For those up to a tenth it measures the noise, as the last section says. Its warnings name those antennas, and those that it keeps with under a tenth. Only directions that may have pixels in the image count, since towards a far source an antenna may well be in a null.
A predict divides by nothing, so it multiplies by small gains as they are. It now also [keeps each direction's flags apart](a-dead-direction-takes-away-all-gains.md).

**Tried in vain.** Flagging every amplitude under a tenth [dropped sound antennas](sound-antennas-are-dropped-as-dead.md).

**Test.** `tests/formats/test_applying.py::test_a_dead_antenna_is_flagged_and_the_other_weights_follow_their_gains`, and in `tests/uses/test_regional_gains.py`, `test_a_dead_antenna_is_left_out_of_an_image_as_if_it_were_flagged`.

**Cost.** DP3's `applycal` keeps such samples, with under a hundredth of the usual weight, so we now differ from it there. An earlier ingest in which an antenna is now found dead is not reused, resumed or mended: ingest it again.

**Not covered.** A dead antenna whose amplitude is a little over the tenth, in the geometric mean of any directions, is kept. It still adds noise where weights do not follow the gains. An ingest judges each table of amplitudes by itself, and an upload their product.

## A few hundredths, through all directions

Such an amplitude may belong to a dead antenna, to one whose electronics scale its noise too, or to a large dish near a null. The directions tell the last from the others, and only the data tell the first two apart.

An antenna is suspect where it has under a third of the usual amplitude in every direction, and under a tenth in one. Before it commits an upload for an image, the client then downloads chunks until it has 256 rows of each suspect, and divides them by the geometric mean of the amplitudes.
[`is_noise`](a-bright-source-hides-a-dead-antenna.md) judges them. A chunk has one Stokes parameter, so the second way to cancel the sky is a baseline's second difference in time. That is held only against sound baselines of about the same length or more.
The verdict is stored in the upload's axes, as `noisy`, so it does not depend on how a run cuts its data. The image leaves out those antennas where most directions are weak and one of its own is small, and names them.

Sets were drawn with 8 to 40 antennas, 1 to 64 channels, 2 to 8 directions and sources of 0.01 to 1,000 sigmas, with flags, lines and transmitters. Each was imaged by the command. These are the 150 that were drawn after the last change:

| antennas, with gains of 0.012 to 0.07 | sets | judged rightly |
|---|---|---|
| one or two dead, or one dead for a while, or one with a faint signal | 43 | 43 |
| dead, with the solutions that DP3 fitted to its noise | 11 | 10 |
| sound, in a null or outside the beam in some directions | 21 | 21 |
| sound, with scaled electronics. In 60, up to 50 times as far out, beside a bright sky | 75 | 75 |

The one that was kept had amplitudes from 0.01 to 0.28. It was named, and its residual had 6 times the thermal noise.

**Tried in vain.** With differences between channels alone, 17 of 48 dead antennas were kept, all beside sources of 30 sigmas or more. Linear prediction of up to eight fringes found two of them, at three times the cost. The difference in time found all 17.
It first dropped one remote sound antenna in 60 sets, whose quiet difference was ignored for lack of sound baselines as long. That now counts in its favour.

**Test.** In `tests/uses/test_regional_gains.py`: `test_a_dead_antenna_with_a_few_hundredths_of_the_usual_gain_is_left_out_too` and the four that follow it.

**Cost.** Only an image or a plan whose gains have a suspect downloads anything: usually four chunks or a few more, and at most 256 chunks or about 67 million samples. In 116 chunks of 200 antennas, of which 4 were dead and 60 had scaled electronics, all were judged rightly. The whole command took 9.2 s on a crowded machine, and its run 2.9. No larger array was timed. Each upload sorts its amplitudes twice more.

**Not covered.** A failure that none of those chunks reaches is named but kept. So is one of an antenna whose gains are more often weak in most directions than in all. Gains that are uploaded over HTTP, or by an earlier client, are judged only if their axes list `noisy`.
