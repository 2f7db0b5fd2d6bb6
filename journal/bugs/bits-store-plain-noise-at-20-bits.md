# `--bits 10` gave 20 bits to plain noise with scattered flags

State: fixed for chunks that have enough samples to show their noise. It was in no release, and no answer was wrong.

Found by: an independent tester.

**How it showed.** Noise in 64 channels, of which 30% were flagged at random, stored 47% of the bytes. 6f4d27a4 stores 34%.

**Cause.** A chunk must [prove that its noise is noise](bits-drown-a-field-with-bright-sources.md), and a fixed number of its rows was measured. Each term of that measure needs eight unflagged samples, so flags left its error above the limit, however large the chunk was.

**Fix.** Further rows are measured, a part at a time, and pooled. That ends once they show noise, or once no more of them could. The limit and the memory are the same. The case above stores 35%.

Of ten drawn chunks of noise, so many keep 10 bits:

| rows, channels and flags | before | now |
|---|---|---|
| 400, 64, 30% | 2 | 10 |
| 3,000, 64, 50% | 0 | 8 |
| 800, 256, 50% | 0 | 10 |
| 8,000, 16, 30% | 2 | 7 |
| 1,000, 16, none | 8 | 8 |
| 8,000, 11, none | 0 | 0 |

No chunk with 3, 10 or 20 equal bright sources passed for noise. With 40, which is at the limit, 5 of 27 did, and 1 before. The weights still bound the step of those.

**Not built.** A chunk that is too small to tell could be trusted if its level is what its weights state. But a bright sky with wrong weights can have that level by chance, and would then be drowned.

**Test.** `tests/state/test_rounded_chunks.py::test_noise_with_scattered_flags_takes_no_more_bits`.

**Cost.** A chunk whose first rows decide costs what it did. The worst above took 7 ms to measure, and 1 ms before. Chunks of about 16 channels or fewer often still take 20 bits.
