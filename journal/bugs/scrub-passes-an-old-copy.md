# A scrub passed a store that the nodes refuse

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** `scrub` exited 0 for a complete copy that lacked the latest mark, and recorded that outcome for the cluster's metrics.

**Cause.** The mark was looked for only when an object was missing.

**Fix.** The command first checks the store as a node does.

**Test.** `tests/state/test_copying.py::test_a_whole_copy_that_the_nodes_would_refuse_fails_its_scrub`

**Cost.** A backup cannot be scrubbed. Repeating `skyfacet copy --to` checks every byte of it.
