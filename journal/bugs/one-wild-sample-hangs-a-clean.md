# One sample of 1e30 hung a clean

Script: `one-wild-sample-hangs-a-clean`. State: fixed.

Found by: an independent tester.

**How it showed.** With one unflagged visibility of 1e30, a wide-band clean of 1,000 iterations never ended its first round.

**Cause.** Clark's loop squares pixels in single precision, so the peak was infinite. A sweep counted as stalled only if its peak was above the last, which an infinite one is not. A sky of 1e-25 Jy had the opposite fault, since its squares are 0.

**Fix.** A sweep has stalled unless its peak has fallen, so the loop ends whatever the values are. Hogbom's loop already ends when a call takes fewer iterations than it was given.
Pixels that are far from 1 enter the native loop in units of a power of two, so such images are cleaned like any other. One of over 1e28 Jy/beam would overflow its transform, and is refused in a sentence. The script's run now ends, and is called poor.

Flagging such samples at the ingest was considered. It would change the bytes of ingests that are resumed, and would not help those that are stored. Self-calibration already rejects the sample as an outlier.
If a whole sky has 1e20 Jy, its solver overflows, and the run ends with a `LinAlgError`. One of 1e16 Jy is calibrated.

**Test.** In `tests/test_hard_cleans.py`: `test_a_clean_with_one_wild_sample_takes_its_iterations_and_ends`, `test_a_sky_is_cleaned_alike_in_any_unit` and `test_an_image_that_is_too_bright_for_its_transform_is_refused_in_a_sentence`.

**Cost.** None: between 1e-9 and 1e9 Jy/beam the arithmetic is unchanged.
