# Interference alone can pass for a line or a flare, and is then kept

Scripts: none. State: open.

Found by: an independent review of [the rejection of outliers](outliers-erase-sources.md).

**How it showed.** In 3 of 18 skies with interference and no line or flare, the run said that its outliers add up to a source, and left them in the image. `111f88ec` does the same.

| seed | error in sigmas, with `111f88ec` | before the change below | now |
|---|---|---|---|
| 880045 | 54.8 | 54.9 | 2.9 |
| 880078 | 5.2 | 5.1 | 2.7 |
| 880136 | 7.7 | 7.7 | 1.4 |

**Cause.** The peak of the outliers' image was held against one noise for the whole image. But a broadband burst adds up over its channels near the phase centre, and is smeared further out.
Within 16 pixels of the centre those three images were 1.6 to 2.6 times as noisy as that figure, and their peaks lay within 21 pixels.

**What was mended.** A peak must now stand out from the noise of its own ring around the centre, or be 1.5 times the highest peak of the other sign (`outlier_image.highest_clear_peak`). Steps that lack the new statistic `outliers_clear_peak` replay as they did.
A run whose first image has no clear peak goes on to image the phases, which is one more read.

The ring alone was tried first, and lost a true flare at the centre, whose sidelobes took it from 9.0 sigmas to 5.3. The signs alone would have lost a flare of 10.6 sigmas on an east-west array, whose ratio was 1.3.
The rule was chosen on 82 skies, from seeds 891000 to 894999, and then checked on two new sets.

| new skies | count | taken for sky before | now |
|---|---|---|---|
| interference alone, judging the two images | 102 | 7 | 1 |
| a line or a flare that the survey was made to miss, likewise | 81 | 41 | the same 41 |
| interference alone, in whole runs from seeds 897000, 898000 and 899000 | 87 | 4 | 2 |
| interference with a line or a flare, in whole runs | 10 | 9 | the same 9, which the survey found |

Of those 41 sources, 31 lay within 50 pixels of the centre and had interference beside them. In the last row, the tenth source kept 26 of its 27 mJy. Whether the 40 that neither rule saw were outliers at all, and lost flux, was not measured. Every image had 128 pixels and one facet.

**What is left.** In each of these cases the run warns that it has kept its outliers. Flag the interference and run again.

- Interference can be one-sided by chance. Seeds 897282 and 897285 have ratios of 1.5 and 1.7, and errors of 6.9 and 12.6 sigmas, as with `111f88ec`. A limit of 2 would dismiss both, but has not been tried on new skies.
- It can stand out from its ring too, as in seed 895042 with interference of 27 sigmas. Its error is 3.6 sigmas, and 1.5 if rejection is forced. Briggs weights may let a few samples rule that image, but that was not checked.
- Nothing rejects the interference and keeps a true line or flare. Seed 897074 has an error of 43 sigmas, and 2.5 without its interference.

**Test.** `tests/science/test_outlier_image.py`, and `tests/science/test_no_harm.py::test_interference_that_peaks_near_the_phase_centre_is_not_taken_for_sky`. Beside it, `test_interference_does_not_double_the_error` is expected to fail in each of the three ways.
