# A residual that 61a1122a had begun kept its old kernel

Scripts: none. State: fixed.

Found by: reading, while [fixing the upgrade of runs with `--parang`](queued-parang-keeps-the-old-north.md).

**How it showed.** It was not reproduced across a real upgrade. An `invert --subtract` that had saved some work went on with the model and the kernel that 61a1122a had chosen.
That version [chose too coarse a kernel for some models that cancel](predict-of-opposite-sources-misses-silently.md), so the new one could complete a residual that missed 1e-6, with no warning.

**Cause.** Such a run was planned again only if it had saved nothing.

**Fix.** Every unfinished residual of an earlier version begins again. A predict is instead checked when it ends, but a residual's sub-bands can be read before that, and no pass makes the image of its model, by which it would be judged.

**Test.** `tests/state/test_beginning_again.py::test_an_invert_of_format_4_begins_again_if_it_has_a_model_or_is_turned`.
The half-done residuals of three real earlier homes, in `tests/state/test_earlier_homes.py`, were expected to go on from their checkpoints. They must now begin again, and still give the image of a new run.

**Cost.** A residual loses its saved work at the upgrade, and shows no progress until it has caught up. It fails if this version refuses its model.
