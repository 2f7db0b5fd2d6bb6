# A clean that was submitted while a node restarted got a flat model, or was refused

Script: `restart-at-submission-flattens-a-clean`. State: fixed.

Found by: an independent review, and its soak with seed 7102.

**How it showed.** One of two nodes was stopped and started. A clean that was submitted meanwhile left 4.9e-3 in place of 2.8e-3, and blamed the cluster's memory. With its terms stated, it got a final 400.

**Cause.** A node that stops cleanly withdraws its record, so the cluster seemed smaller for good. [The earlier fix](../one-admission.md) helped only runs that are planned late.

**Fix.** Such a node leaves the beat at which it stopped. Until it is back, or for five minutes, a run that lacks memory gets a 503, which clients try again.
To plan for the absent node instead would have made such runs wait for ever after a cluster was shrunk, or after its nodes were replaced under new names.

**Test.** `tests/service/test_late_planning.py::test_a_clean_that_needs_a_restarting_node_is_neither_flattened_nor_refused`

**Review.** An independent review found that the check before a model's upload still refused for good. It now shares this code.

**Cost.** A run that is truly too large learns of that up to five minutes later. A node that is away for longer counts as gone.
