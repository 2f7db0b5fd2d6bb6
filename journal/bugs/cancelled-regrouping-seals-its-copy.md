# A cancelled regrouping still sealed its copy

Scripts: none, since the audit found it. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** A regrouping was cancelled while its copy was open. The copy was then sealed, and kept its name and its share of the quota. It was whole and right.

**Cause.** The seal expected nothing of the run. The sweep also seals any whole copy that it finds, in case [a restored catalog](restored-run-waits-for-ever.md) has forgotten it.

**Fix.** The seal expects that the run has not ended. The sweep seals the copy of a cancelled run only if some of its source is lost. A copy that was sealed before the cancellation stays.

**Test.** `tests/state/test_regrouping.py::test_a_copy_is_kept_after_a_cancellation_only_if_its_source_is_lost`

**Cost.** In that rare case the sweep asks for each object of the source.

**Review.** An independent review read the orders in which a cancellation, the seal, the sweep and a deletion can come, and found none that seals such a copy while its source is whole. It ran no new case.
