# `--bits` rounded a continuum to zero beside a maser

Script: `bits-erase-the-continuum-beside-a-maser`. State: fixed.

Found by: an independent tester.

**How it showed.** With `--bits 10`, noise of 1 Jy and a maser of 5,000 Jy in one channel, a continuum source of 0.5 Jy was imaged as 0.0000 Jy from the other channels. One weight of over 60,000 times its neighbours' flagged the rest of its row.

**Cause.** A row's step came from its largest sample, and nothing compared it with the noise. Once it was several times the noise, every other sample became 0 and kept its weight. A weight's code likewise reaches only so far below its row's largest.

**Fix.** Each row has its own number of bits, in version 2 of a chunk's layout. [The design](../rounded-chunks.md#a-row-that-needs-more-bits) has the rule. A row that needs over 20 bits, or has a weight that no code holds, is kept whole.
The source now has 0.5004 Jy.

Chunks of version 1 read back as before. A repeated or resumed ingest recognises them, and mends a damaged one with its own bytes. It sends every new chunk in version 2.

**Test.** `tests/state/test_rounded_chunks.py::test_a_faint_source_beside_any_transmitter_keeps_its_flux_and_its_noise`, `test_a_source_that_fills_the_band_adds_little_to_the_noise` and `test_one_wild_weight_flags_nothing_and_raises_no_other`.
`tests/client/test_rounded_ingest.py::test_chunks_that_were_rounded_evenly_are_recognised_and_mended` covers earlier observations. The test that demanded that a small weight be flagged is gone.

**Cost.** Plain noise takes 2% more bytes at 10 bits, and 14% more at 8. A maser of 5,000 sigma in every row takes 6.7 bytes a sample, and one of 100,000 the full 12. Rounding takes 22 ns a sample, and took 14. Chunks of one or two channels are no longer rounded.
