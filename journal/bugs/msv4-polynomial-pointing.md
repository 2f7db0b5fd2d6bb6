# An MSv4 whose pointing had an axis of polynomial terms was refused as damaged

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** `skyfacet invert` refused a set whose `POINTING_BEAM` had the axis `n_polynomial`, and told the user to copy it again. The schema allows that axis. It was added by hand, since xradio's converter drops an axis of one term, and fails on a longer one.

**Cause.** Each antenna's cell was taken to be two angles.

**Fix.** The first term is the direction, as it is for a Measurement Set.

**Test.** `tests/formats/test_msv4.py::test_directions_that_are_polynomials_are_judged_by_their_first_terms`

**Cost.** None.
