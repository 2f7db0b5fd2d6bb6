# A dead antenna drowned an image, by most routes

Scripts: files/dead-antenna-drowns-an-image-of-many-directions. State: fixed.

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** DP3 left an antenna that gave only noise unflagged, with amplitudes near 1e-4. Through all the directions, the image had over a thousand times the thermal noise. Uniform weights did the same after an ingest.

**Cause.** [The earlier fix](dead-antenna-keeps-its-weights.md) scaled the weights at ingest. That helps only where the scaled weights are used.

**Fix.** Wherever data are divided by another program's gains, `are_dead` flags an amplitude under a tenth of the upper quartile of the antennas', at that time, channel, feed and direction. A median would fail once half of an array is dead. Only directions that may have pixels in the image count, since towards a far source an antenna may well be in a null.
A predict divides by nothing, so it multiplies by small gains as they are. It now also [keeps each direction's flags apart](a-dead-direction-takes-away-all-gains.md).

**Test.** `tests/formats/test_applying.py::test_a_dead_antenna_is_flagged_and_the_other_weights_follow_their_gains`, and in `tests/uses/test_regional_gains.py`, `test_a_dead_antenna_is_left_out_of_an_image_as_if_it_were_flagged`.

**Cost.** DP3's `applycal` keeps such samples, with under a hundredth of the usual weight, so we now differ from it there. An earlier ingest whose H5parm has dead gains is not reused, resumed or mended: ingest it again.

**Not covered.** An antenna whose amplitude is a little over the tenth still adds noise where weights do not follow the gains. An ingest judges each table of amplitudes by itself, and an upload their product.
