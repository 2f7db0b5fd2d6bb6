# A picture of the beam was moved without being turned

Script: `beam-picture-is-turned`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** An imager's picture of the beam had the image's own pixels, and the antennas pointed elsewhere. Fluxes were 3.1% wrong at a declination of -80, and 8.6% in a field of 28 degrees.

**Cause.** The picture's origin was moved by subtracting direction cosines, although the pointing has another north and another projection.

**Fix.** Each direction is turned from the pointing's axes to the picture's, after any scaling for frequency.

**Test.** `tests/test_primary_beam.py::test_a_picture_of_the_beam_lies_where_its_coordinates_say`

**Cost.** None.
