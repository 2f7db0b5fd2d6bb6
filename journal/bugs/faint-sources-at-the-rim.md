# The primary beam's correction made faint sources at the rim too bright

State: fixed. Found by: an independent review, from [a mosaic's error of 7.8%](../mosaics.md#what-went-wrong). It is in 111f88ec too.

**How it showed.** A bright source at the rim had the right peak, but its summed flux was 2 to 5% too high. Its apparent spectral index was -6.3 in its middle and about -5 in its wings. A faint source is wrong all over.
These errors of the corrected flux and index were calculated with no noise in the pixels, for a dish of 13.5 m and eight sub-bands about 1.3 GHz.

| band | beam | 12 sigmas | 30 sigmas | 100 sigmas | 1,000 sigmas |
|---|---|---|---|---|---|
| 50% | 14% | +14%, +1.4 | +12%, +1.2 | +4.8%, +0.5 | +0.1%, 0.0 |
| 66% | 29% | +7.3%, +0.7 | +4.8%, +0.5 | +1.0%, +0.1 | 0.0%, 0.0 |
| 66% | 15% | +31%, +1.7 | +22%, +1.3 | +5.2%, +0.3 | +0.1%, 0.0 |

**Cause.** The beam curves a spectrum strongly. The fit of an index has a prior on the curvature, so it follows less of that in a faint pixel. But the beam's share was fitted with no noise, and too much was taken off. The flux was then corrected for that false index.
The first guess had been that the beam changes across the source. With one apparent index for a whole source, that left only 0.2 to 1.8%.

**Fix.** The beam's share is fitted at each pixel's own signal to noise. Six sources of 58 to 92 sigmas, in a band of 50%, were 2.5 to 25% too bright, and are now from 5% too faint to 4% too bright.

**Tests.** `test_a_faint_source_at_the_rim_of_a_wide_band_is_corrected_as_a_bright_one_is` and `test_faint_sources_at_the_rim_of_a_wide_band_are_not_brightened`.

**Cost.** The products `beam` and `alpha-pb` now download the image too.
