# An image's error was estimated from only a third of its channels

Scripts: none. State: fixed.

Found by: [the fuzzer](../checked-predicts.md#the-fuzzer), at seed 900173. 61a1122a has the same estimate.

**How it showed.** A source had about -1, 0 and 1 Jy in three channels. Its image was off by 1.2e-5, and was neither repeated nor warned of.

**Cause.** A pass looks for sources in every third channel, since smoothing makes the noise of neighbours alike. It took the size of its input from the same channels, and here met only the middle one.

**Fix.** The size and power of the input are summed over all the channels of the rows that are drawn.

**Test.** `tests/coordinator/test_cancelling.py::test_an_image_whose_scored_channel_is_its_only_faint_one`

**Cost.** A pass reads about 1.5 million samples for this, where it read half a million.
