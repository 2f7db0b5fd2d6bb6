# Very small weights failed a run, or spoilt its image in silence

Scripts: `accuracy/imaging-weights-in-float32`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** One weight of 1e-40 failed a uniformly weighted run with an `OverflowError`. Imaging weights below 1e-38 gave
errors of up to 2e-3.

**Cause.** Factors and their products are kept in single precision. The reciprocal of a tiny density overflowed, and tiny products
lost their digits.

**Fix.** A huge factor is kept scaled down, and its products are scaled back, so uniform weights are right at any scale. A pass
whose imaging weights are below 1e-30 on average is refused in one sentence, before it writes a tile.

**Test.** `tests/science/test_weights.py`, the last two tests.

**Cost.** That refusal comes at the end of the first pass, and not at submission.
