# Interference alone can pass for a line or a flare, and is then kept

Scripts: none. State: fixed, and a stated limit remains.

Found by: an independent review of [the rejection of outliers](outliers-erase-sources.md).

**How it showed.** In 3 of 18 skies with interference and no line or flare, the run said that its outliers add up to a source, and left them in the image. `111f88ec` does the same.

| seed | error in sigmas, with `111f88ec` | before the first fix | after it |
|---|---|---|---|
| 880045 | 54.8 | 54.9 | 2.9 |
| 880078 | 5.2 | 5.1 | 2.7 |
| 880136 | 7.7 | 7.7 | 1.4 |

**Cause.** The peak of the outliers' image was held against one noise for the whole image. But a broadband burst adds up over its channels near the phase centre, and is smeared further out.
Within 16 pixels of the centre those three images were 1.6 to 2.6 times as noisy as that figure, and their peaks lay within 21 pixels.

**A first fix, since removed.** A peak had to stand out from the noise of its own ring around the centre, or be 1.5 times the highest peak of the other sign.

The ring alone was tried first, and lost a true flare at the centre, whose sidelobes took it from 9.0 sigmas to 5.3. The signs alone would have lost a flare of 10.6 sigmas on an east-west array, whose ratio was 1.3.
The rule was chosen on 82 skies, from seeds 891000 to 894999, and then checked on two new sets.

| new skies | count | taken for sky before | after |
|---|---|---|---|
| interference alone, judging the two images | 102 | 7 | 1 |
| a line or a flare that the survey was made to miss, likewise | 81 | 41 | the same 41 |
| interference alone, in whole runs from seeds 897000, 898000 and 899000 | 87 | 4 | 2 |
| interference with a line or a flare, in whole runs | 10 | 9 | the same 9, which the survey found |

Of those 41 sources, 31 lay within 50 pixels of the centre and had interference beside them. In the last row, the tenth source kept 26 of its 27 mJy. Whether the 40 that neither rule saw were outliers at all, and lost flux, was not measured. Every image had 128 pixels and one facet.

That left interference that was one-sided by chance, or that stood out from its ring. And nothing rejected interference while it kept a true line or flare.

**Fix.** No image decides any more. [Each channel and dump is tested for a fringe](../sky-among-outliers.md), and only its own outliers are spared, up to the size of that sky.

| seed | | error in sigmas, before | now |
|---|---|---|---|
| 897282 | one-sided by chance | 6.9 | 1.2 |
| 897285 | likewise | 12.6 | 1.1 |
| 895042 | above its ring, with interference of 27 sigmas | 3.6 | 1.5 |
| 897074 | beside a true line | 43 | 2.5, as without the interference |

**Limit.** Interference that is no louder than a line or a flare stays in that source's own channels or dumps. One dump of very few antennas [cannot always tell a flare from a burst](../sky-among-outliers.md#what-the-data-cannot-decide).

**Test.** `tests/science/test_sky_among_outliers.py`, `tests/science/test_no_harm.py::test_interference_does_not_double_the_error` and `::test_interference_that_peaks_near_the_phase_centre_is_not_taken_for_sky`, and `tests/test_other_programs.py::test_a_line_stays_in_the_image_and_the_set_while_interference_beside_it_is_flagged`.
