# `--bits` rounded far above the noise beside several bright sources

Script: `review3-bits-drown-a-field-with-bright-sources`. State: fixed, but for the case under "Not covered". 6f4d27a4 has it too.

Found by: an independent tester.

**How it showed.** Three far sources each had 5,000 times a sample's noise, in 32 channels from 120 to 168 MHz. `--bits 10` added 7.6 times the thermal noise to the image, and nothing said so.

**Cause.** `raise_bits` took [the least misfit to one fringe](../rounded-chunks.md#a-row-that-needs-more-bits) for a row's noise. Several fringes that turn by radians from one channel to the next leave no misfit small.

**Fix.** What looks like noise must now prove to be noise. `data/coherence.py` cancels each row's strongest fringe, and correlates what is left along the channels, pooled over the quieter half of a sample of the chunk's rows. Noise has no such correlation, and N fringes have about 0.6 / N, however fast they turn.

- If the chunk shows noise, no step is over 1/64 of it at 10 bits, and half that for each further bit. Its quiet rows thus speak for those that a transmitter reaches.
- If it shows sky, or is too small to tell, its rows get 20 bits. They then err by about 1e-6 of their largest value at most.
- Up to 20 bits, no step is over a quarter of the noise that the weights state. That holds whatever the sky is.

The earlier rule still applies on top, and the layout is the same, so stored chunks read back as before.

Two sets of 1,000 chunks were drawn with 3 to 256 channels, 30 to 3,000 rows, and 0 to 300 sources of 0.1 to 100,000 sigmas in all. They had slow or fast fringes, lines, transmitters in some rows, gains that jitter, Hanning smoothing, up to half flagged, and weights that are right or wrong by a million either way.
In the first set, 10 bits added over 0.3 sigma to 278 chunks before the fix. They now add over 0.15 to two of each set, all of the kind under "Not covered".

| option | why not |
|---|---|
| a fit of several fringes to each row | it needs three unflagged channels for each source, and takes the sky for noise when it runs out. Not built |
| the weights alone | weights of 1 on data with mJy of noise bound nothing. Not built |
| no bound from the weights | it would save the bytes of raw counts, but hundreds of sources would pass for noise even with calibrated weights |

**Test.** In `tests/state/test_rounded_chunks.py`: `test_several_sources_that_fill_the_band_add_little_to_the_noise`, `test_a_sky_that_looks_like_noise_adds_little_to_the_noise` and `test_smoothed_noise_and_slow_fringes_cost_few_bytes`.
The test of half a step now allows rows of 20 bits the eighth of a step that single precision adds, and has a further shape whose rows keep fewer.

**Cost.** Encoding a chunk of 200,000 samples takes 25 to 40 ns a sample, and took 11 to 19, on a crowded core. The measurement is 3 to 5 ms for a chunk of any size. Bytes a sample, at 10 bits and with a weight for each:

| samples, in 256 channels unless stated | before | now | not rounded |
|---|---|---|---|
| noise, or with a source of 1 sigma | 3.69 | 3.69 | 12.1 |
| a source of 100 sigmas | 4.50 | 4.71 | |
| three of 3 sigmas, with slow fringes | 3.73 | 3.90 | |
| with fast fringes | 3.69 | 6.17 | |
| noise that is 1,000 times what the weights state | 3.69 | 4.93 | |
| noise in 8 channels, which are too few to tell | 8.64 | 11.14 | 16 |
| the real LWA set, in raw counts with a weight for each row | 3.71 | 5.91 | 9.03 |
| the real UV Ceti set, of 11 channels | 7.48 | 9.25 | 12.43 |

**Not covered.** A hundred or more equally bright sources, each with fast fringes, are noise to any test of one chunk. If the weights also state far more noise than there is, nothing is left to tell by, and the step is 1/64 of that sky. The test above expects that case to fail. Calibrated weights, or `--bits 16`, avoid it.
