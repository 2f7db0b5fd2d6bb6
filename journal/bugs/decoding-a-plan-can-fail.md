# Decoding a plan could fail if another thread was decoding one

Scripts: none. State: fixed.

Found by: [the campaign of seed 6611](../late-campaigns.md), in the audit's own process.

**How it showed.** One of the audit's threads, which decode plans with the product's code, died of `SystemError: AST constructor recursion depth mismatch`. The coordinator and the API decode plans in several threads too, although we have not seen it there.

**Cause.** NumPy parses an array's header with `ast`, which in Python 3.11.7 keeps one count of depth for all threads. A garbage collection can let another thread parse in the middle of it. With a thread that parses at every collection, 91 of 1,000 decodings failed.

**Fix.** `planning/arrays.py` reads all of NumPy's files, and tries again after that error. None of the 1,000 then failed.

**Test.** `tests/planning/test_arrays.py`

**Cost.** None.
