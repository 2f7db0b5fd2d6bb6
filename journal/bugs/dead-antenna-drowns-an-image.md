# A dead antenna drowned an image, by most routes

Scripts: files/dead-antenna-drowns-an-image-of-many-directions. State: fixed, but for the case under "Not covered".

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** DP3 left an antenna that gave only noise unflagged, with amplitudes near 1e-4. Through all the directions, the image had over a thousand times the thermal noise. Uniform weights did the same after an ingest.

**Cause.** [The earlier fix](dead-antenna-keeps-its-weights.md) scaled the weights at ingest. That helps only where the scaled weights are used.

**Fix.** A gain is dead if dividing by it leaves its samples over ten times as noisy as the others. The usual amplitude is the upper quartile of the antennas', at that time, channel, feed and direction, since a median would fail once half of an array is dead.
An ingest reads up to 64 rows for each antenna that has amplitudes under a tenth of the usual, and measures their corrected noise between neighbouring channels. It flags the small gains of the noisy ones only, names them, and records them, so that an export flags the same samples.
An image of all directions has only the gains to go by. It allows an antenna's raw noise to be ten times less than the others', so it flags amplitudes under a hundredth. Its warnings name those antennas, and those that it keeps with under a tenth. Only directions that may have pixels in the image count, since towards a far source an antenna may well be in a null.
A predict divides by nothing, so it multiplies by small gains as they are. It now also [keeps each direction's flags apart](a-dead-direction-takes-away-all-gains.md).

**Tried in vain.** Flagging every amplitude under a tenth [dropped sound antennas](sound-antennas-are-dropped-as-dead.md).

**Test.** `tests/formats/test_applying.py::test_a_dead_antenna_is_flagged_and_the_other_weights_follow_their_gains`, and in `tests/uses/test_regional_gains.py`, `test_a_dead_antenna_is_left_out_of_an_image_as_if_it_were_flagged`.

**Cost.** DP3's `applycal` keeps such samples, with under a hundredth of the usual weight, so we now differ from it there. An earlier ingest in which an antenna is now found dead is not reused, resumed or mended: ingest it again.

**Not covered.** Through all directions, a dead antenna with between a hundredth and a tenth of the usual amplitude is named but kept: see the expected failure `test_a_dead_antenna_with_a_few_hundredths_of_the_usual_gain_is_left_out_too`. One that is a little over the tenth still adds noise where weights do not follow the gains. An ingest judges each table of amplitudes by itself, and an upload their product.
