# Short memory dropped the kernel against aliases

State: fixed.

Found by: an independent tester, who read the planner.

**How it showed.** An image of 4,096 pixels was planned with a kernel whose aliases are 8.7e-10 for gridders of 660 MiB, but 3.7e-8 for gridders of 680 MiB.

**Cause.** For each size of facet in turn, the planner fell back on the usual kernel if the better one did not fit. So it never came to the smaller facets with which that did.

**Fix.** It tries every size with the kernel against aliases, and drops that only if the run would otherwise be refused.
The miss was not silent, even before: an image's bound on its error uses the kernel that the plan has, times the brightest source that the samples' noise could hide. An image that fails it is made again with a finer kernel, or warns if there is no room for one.

**Test.** `tests/planning/test_planner.py::test_short_memory_makes_facets_smaller_before_it_lets_aliases_in`

**Cost.** That plan is 6% longer by the planner's estimate.
