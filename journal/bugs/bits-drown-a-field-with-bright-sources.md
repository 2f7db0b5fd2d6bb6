# `--bits` rounds far above the noise beside several bright sources

Script: `review3-bits-drown-a-field-with-bright-sources`. State: open. 6f4d27a4 has it too.

Found by: an independent tester.

**How it shows.** Three far sources each have 5,000 times a sample's noise, in 32 channels from 120 to 168 MHz. `--bits 10` adds 7.6 times the thermal noise to the image, and nothing says so. One source of their summed flux adds 0.03.

**Cause.** `raise_bits` takes [the least misfit to one fringe](../rounded-chunks.md#a-row-that-needs-more-bits) for a row's noise. Several fringes that turn by radians from one channel to the next leave no misfit small.

**Not fixed.** These were reasoned about, and there was no time to build them.

- The weights could bound the noise. But they need not be calibrated, and data in large units would then not be rounded at all.
- A fit of several fringes to each row would find the noise, up to some number of sources. It would slow every ingest that rounds.

Until then, such data need `--bits 16`, or no rounding.

**Test.** `tests/state/test_rounded_chunks.py::test_several_sources_that_fill_the_band_add_little_to_the_noise`, which is expected to fail at 10 bits.
