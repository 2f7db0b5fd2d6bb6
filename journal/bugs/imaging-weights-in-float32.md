# Very small weights failed a run, or spoilt its image in silence

Scripts: `accuracy/imaging-weights-in-float32`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** One weight of 1e-40 failed a uniformly weighted run with an `OverflowError`. Imaging weights below 1e-38 gave
errors of up to 2e-3.

**Cause.** Factors and their products are kept in single precision. The reciprocal of a tiny density overflowed, and tiny products
lost their digits.

**Fix.** A huge factor is kept scaled down, and its products are scaled back, so uniform weights are right at any scale. A pass
whose imaging weights are below 1e-30 on average is refused in one sentence, before it writes a tile.

That refusal met about one in 200 of a fuzzer's cases, all with Briggs weights. So a density now stores a power of two, by which a pass multiplies
Briggs weights that could be under 1e-15. Its manifest has the true sums, so sub-bands keep their shares of a mean. The fuzzer's seeds 7200482 and 7200618
failed, and are now within a fifth of their accuracy.

**Test.** `tests/science/test_weights.py`, the last three tests, and
`tests/coordinator/test_cancelling.py::test_sub_bands_whose_briggs_weights_are_tiny_keep_their_shares_of_the_mean`.

**Cost.** The refusal remains for weights that a taper leaves so small. It comes at the end of the first pass, and not at submission.
