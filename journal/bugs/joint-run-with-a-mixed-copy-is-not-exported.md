# A regrouped copy of several files barred a joint run's export to another set

Scripts: `joint-run-with-a-mixed-copy-is-not-exported`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** A run read a plain observation and a regrouped copy of two files. Its export to the plain one's set was refused on account of the copy, though 61a1122a had written it.

**Cause.** A copy that cannot name its files raises another kind of error than an observation of another set does, and only the latter was passed over.

**Fix.** Such a copy is passed over too, unless the set has one of its channels at one of its times. Then it may hold a field of that set, which would be left uncorrected, so the refusal stands.

**Test.** `tests/client/test_exports.py::test_a_mixed_copy_bars_only_the_sets_that_it_may_hold`

**Cost.** The set's times are read once more, if a run has such a copy.
