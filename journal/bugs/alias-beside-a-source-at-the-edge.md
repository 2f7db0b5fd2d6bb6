# An alias beside a source at the edge missed 1e-6

Found with `benchmarks.fuzz_cancelling`, seed 701503. State: fixed.

Found by: the fuzzer of results that partly cancel, in one of 2,100 cases.

**How it showed.** A plane of 4,500 samples held only the flank of a source just outside it, at 0.087 of its flux. It was off by 1.2e-6, and was not made again.

**Cause.** An image was repeated if its peak was under 0.07 of the source. But the alias of that source is whole, where the flank is a sliver, so it counts for more in the L2 norm than at the peak.

**Fix.** The estimate is at least five times the kernel's own worst error, times the source. That changes only passes of under about 26,000 samples, since larger ones have a finer grid already.

**Test.** `tests/coordinator/test_cancelling.py::test_an_alias_beside_a_source_that_the_edge_cuts`

**Cost.** A few more small images are repeated.
