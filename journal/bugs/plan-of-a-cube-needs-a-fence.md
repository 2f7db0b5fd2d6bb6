# The plan of a cube needed a fence

Script: `plan-of-a-cube-needs-a-fence`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `POST /plans/cube` over plain HTTP got 428, although it changes nothing.

**Cause.** The requests that only ask listed two plans by name.

**Fix.** Every route under `/plans` only asks.

**Test.** `tests/cubes/test_files.py::test_the_plan_of_a_cube_needs_no_fence`

**Cost.** None.
