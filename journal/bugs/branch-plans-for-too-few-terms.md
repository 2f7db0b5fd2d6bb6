# A branch was planned without its parent's spectral terms

Scripts: `branch-plans-for-too-few-terms`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A branch with one term, of a parent with eight, reserved 665 MiB and used 1,173. With smaller workers the accepted run failed.

**Cause.** The plan counted the terms and tiles of a `--model`, but not those of the inherited one.

**Fix.** It counts both, so such a branch has room or is refused when it is submitted.

**Test.** `tests/science/test_no_harm.py::test_a_branch_is_planned_for_the_terms_of_its_parents_model`.

**Cost.** None.
