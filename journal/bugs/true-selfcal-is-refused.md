# The true run's self-calibration was refused

Scripts: none. State: fixed.

Found by: a rehearsal of the true run.

**How it showed.** With default settings it was refused on nodes of 64 or 256 GiB, with false advice to regroup.

**Cause.** Gridders were capped at 2 GiB, plans were made for the smallest node, and some bounds on memory were far too loose.

**Fix.** [The caps follow the machine, and the bounds are tighter](../accepting-the-true-run.md). On nodes of 64 GiB the model has a flat spectrum, and the run says so.

**Test.** `tests/planning/test_true_run.py`, `tests/node/test_machine.py::test_gridders_grow_with_the_machine` and `tests/service/test_admission.py::test_one_small_node_does_not_decide_the_plan`. `python -m benchmarks.rehearsal selfcal` admits the whole table.
