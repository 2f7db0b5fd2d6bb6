# A run of thousands of facets had every coordinator killed

Scripts: `cluster/many-facets-stop-the-cluster`, `security/many-facets-kill-the-coordinator`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** An accepted invert with `--facets 5184` blocked the coordinator's loop for over 15 s. Its supervisor killed it,
and each successor met the same run.

**Cause.** `FacetLocations` sorted or counted all the facets for each one that was placed or called, and `--facets` had no bound
but 65,536.

**Fix.** The facets are kept by host as they are placed, and `--facets` has the planner's own limit of 1,024.

**Test.** `tests/service/test_hostile_bodies.py::test_more_facets_than_the_planner_would_choose_are_refused`, and the test after
it.

**Cost.** More than 1,024 facets are refused.
