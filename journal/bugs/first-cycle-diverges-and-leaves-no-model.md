# A clean whose first major cycle diverged had no model

Scripts: `first-cycle-diverges-and-leaves-no-model`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With `--gain 1 --mgain 1` on a sparse, wide field, the run was complete and warned, but its command exited 1 with "has no product model", and wrote no residual or source list. The run could not be given as a model.

**Cause.** The product `model` was the last round of minor cycles that was kept, and none was.

**Fix.** Such a run adds the step `model-0`, which cleans nothing, and restores again. It holds the starting model, or an empty one.

**Test.** `tests/workflows/test_cycles.py::test_a_run_whose_first_major_cycle_diverges_still_has_a_model`.

**Cost.** Two more short steps in such a run.
