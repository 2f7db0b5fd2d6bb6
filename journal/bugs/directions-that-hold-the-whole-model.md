# Directions that held the whole model gave gains of NaN, unflagged

Scripts: `directions-that-hold-the-whole-model`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** `solve --mode amplitude --refine 2 --directions 8`, against five points that were 5% too bright, completed with gains of NaN that were not flagged. With more passes the run failed.

**Cause.** The mean amplitude of the common gains came from the rest of the sky alone. Here that was only rounding, and its step was -1970 in the logarithm. Nothing checked a table before it was stored.

**Fix.** The mean comes from all the parts of the model, each by its precision. A solution that is not finite, or whose logarithm is so large that correcting could overflow, gets flag 3, and such a bin of a bandpass keeps its old value.
The plain solve flags gains that are not finite too. Those that an earlier version stored in a chain are flagged as they are read.

**Test.** `tests/operations/test_refine.py::test_directions_may_hold_the_whole_model`, `test_gains_that_an_earlier_version_let_overflow_are_flagged`,
`tests/science/test_no_harm.py::test_a_gain_that_would_overflow_is_flagged`

**Cost.** [The next bug](refinement-depends-on-model-scale.md) has the trial of both fixes.

**What is left.** The summary of an earlier version's table still counts such gains as unflagged.
