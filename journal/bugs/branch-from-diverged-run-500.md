# A branch from a cycle that had diverged answered 500

Scripts: `state/branch-from-diverged-run-500`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The request ended in `StopIteration`.

**Cause.** A new PSF was filed under the discarded cycle, so that it seemed finished although it had no model.

**Fix.** Such a branch is refused in one sentence.

**Test.** `tests/service/test_true_answers.py::test_a_branch_from_a_cycle_that_kept_no_model_is_refused`

**Cost.** None.
