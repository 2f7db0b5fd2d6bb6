# A branch of a branch failed if it had other sub-bands

Scripts: `branch-of-a-branch-fails`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** `selfcal --from B:2 --spectral-terms 1`, where B was itself a branch with sub-bands, was accepted and then failed with a `ValueError`.

**Cause.** A branch copies its parent's PSF and dirty image if they have its own sub-bands. It asked the step that made them, and a step that only copies knows of none.

**Fix.** It asks the parent's workflow.

**Test.** `tests/coordinator/test_cancelling.py::test_a_branch_of_a_branch_copies_only_images_that_have_its_sub_bands`

**Cost.** None.
