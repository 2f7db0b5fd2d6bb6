# `--parang` took one date's pole for all the nights of a set

State: fixed.

Found by: an independent review of commit 61a1122a, as a lead.

**How it showed.** Q and U of two nights that were 47 days apart differed from a direct sum by 1.5e-5.

**Cause.** Precession was worked out once, for the middle of the set's times. The pole moves by 1e-4 radians in a year.

**Fix.** It is worked out for each day. A set of one night has the angles that it had.

**Test.** `tests/polarisation/test_odd_tables.py::test_a_night_has_the_same_angles_whatever_other_nights_its_set_holds`

**Cost.** Precession is computed for each chunk that is turned.
