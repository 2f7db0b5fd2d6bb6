# A source outside was badly subtracted from line channels at the end of a band

Script: `line-at-the-band-end-keeps-a-source-outside`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With the last 12 of 32 channels named as a line, a flat 3 Jy outside the image was subtracted as 1.7 Jy in the last. Those channels had 6.8 times the thermal noise.

**Cause.** Such a source's spectrum is a polynomial of six terms, fitted to the continuum channels alone. Beyond them, the noise of its highest terms grows a thousand times. The survey's first fit had the same fault, and serves a run that keeps no gains.

**Fix.** Where the channels leave a gap in which the error would pass 12 times that of the mean, the spectrum keeps only the terms that the data demand at 4.5 sigmas. A full band keeps all six, as before.
A fixed low order was not tried, since a primary beam does bend a bright source's spectrum, and the continuum would then keep the rest of it.

**Test.** `tests/science/test_sources_outside.py::test_a_source_outside_keeps_its_spectrum_in_line_channels_at_an_end`

**Cost.** None. The script's channels are now at 1.1 times the noise.

**What is left.** A bend that only the line channels would show is unknown. With 20 antennas, 32 channels and 5.7 mJy of noise in each, the worst channel's flux was out by:

| source | band in GHz | line channels | error in Jy |
|---|---|---|---|
| 100 Jy, index -5 | 1.40 to 1.42 | the last 12 | 0.016 |
| 30 Jy, index -2 | 1.38 to 1.42 | the first 20 | 0.055 |
| 3 Jy, index -3 | 1.3 to 1.5 | the last 12 | 0.039 |
| 10 Jy, index -4 | 1.0 to 1.5 | the last 8 | 0.54 |

Only its sidelobes reach the image. At an estimated 1.3%, those of the last row are about as high as the noise of its last channel.
