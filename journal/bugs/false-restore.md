# Queued runs said that the catalog had been restored, when it had not

Scripts: none. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** In the audit of this round, a leader that was frozen for 10 s, or many nodes that started at once, put that warning on every run in the queue. A run with that warning fails at a missing object, where it should wait.

**Cause.** A node read the name of the store's mark, and then looked for it. If two more marks came in between, it had gone, and the store seemed to be ahead of the catalog.

**Fix.** The node reads the name again, and believes in a restore only if it has not changed.

**Test.** `tests/state/test_identity.py::test_a_marker_that_was_held_up_does_not_take_the_catalog_for_restored`

**Cost.** None.

**Review.** An independent review found that the test passed without the fix, because the mark that it read was one that is never deleted. It now fails without it. The audit's own case no longer shows the warning.
