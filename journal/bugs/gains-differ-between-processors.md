# A finished table of gains had other bytes on a node with another processor

Scripts: none. State: fixed.

Found by: [an independent check](../promises-audit.md#an-independent-check-of-format-6), whose nodes acted as three generations of processor. Commit 513317c5 does the same with phase-only gains.

**How it showed.** Four tiles of phase-only gains were each read twice, once from the node without FMA. One or two of their 40 gains differed, by up to 2.7e-7. A finished step must never change. No image was beyond its limit.

**Cause.** Gains are normalised as they are read. NumPy's modulus of a single-precision complex number rounds otherwise without FMA. A chain is also turned to its named reference antenna as it is read, and that was done in single precision too.

**Fix.** Since 39e0aa9d both are done in double precision, and the reference's imaginary part is set to 0. One stored tile of 20,000 random gains was read as on AVX-512, and as on two older processors. These many gains differed:

| table | on AVX2 | without FMA | after the fix |
|---|---|---|---|
| phases only | 0 | 336 | 0 |
| with amplitudes, centred, or a chain | 0 | 0 | 0 |
| a chain with a named reference | 5,720 | 12,343 | 0 |

Double precision alone left up to 1,000 differences of 1e-16 in the last row, hence the 0. A double that falls on a tie of single precision can still round either way, which should take hundreds of millions of gains. Light curves were not tried.

**Test.** None yet, and no soak has run since the fix.

**After the fix.** `test_a_table_is_shown_with_the_same_bytes_on_any_processor` fails without it. One short soak on unlike processors at 9fcf8160, with seed 23321, had 16 faults and 25 runs, and no breach.
