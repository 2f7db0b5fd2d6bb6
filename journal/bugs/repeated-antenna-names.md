# An H5parm gave two antennas of one name the same gains

Scripts: `files/repeated-antenna-names`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** On a set that joined two configurations of an array, a run's own H5parm flagged half of the data.

**Cause.** The last antenna of a name won.

**Fix.** Antennas of one name are matched in their order. If the H5parm and the data have different numbers of them, it
is refused.

**Test.** `tests/formats/test_h5parm.py::test_antennas_of_one_name_are_matched_in_order_or_refused`

**Cost.** None.
