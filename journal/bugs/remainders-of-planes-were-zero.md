# The mean of planes that cancel kept their rounding

Found with `benchmarks.fuzz_cancelling`, seed 1075. State: fixed.

Found by: the fuzzer of results that partly cancel.

**How it showed.** The mean of six sub-bands, which was a hundredth of each, was off by 3.5e-6 after the run had made the planes again with a finer kernel. Nothing warned.

**Cause.** Such planes are stored with the remainder that rounding to single precision takes from them, and their estimated error leaves that rounding out. But a facet had already rounded its pixels, so every remainder was 0.

**Fix.** A facet whose remainder is kept finishes in double precision.

**Test.** `tests/coordinator/test_cancelling.py::test_a_cubes_mean_has_what_rounding_took_from_planes_that_cancel`

**Cost.** Four more bytes for each pixel of one facet, in such a repeat.
