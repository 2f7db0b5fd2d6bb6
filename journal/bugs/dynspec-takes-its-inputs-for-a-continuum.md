# Dynamic spectra were judged as a continuum image

Scripts: `dynspec-blanks-the-line-channels`, `dynspec-loses-part-of-a-line-without-warning`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `dynspec --line-channels` made those channels NaN. `dynspec --subtract` lost a quarter of a line without the warning that a cube gets, and Q and U lacked theirs too.

**Cause.** Its inputs were checked as those of one image, and their warnings were dropped.

**Fix.** They are checked as a cube's are. So `--line-channels` is refused, and the warnings reach the run.

**Test.** `tests/cubes/test_dynspec.py::test_spectra_are_refused_and_warned_of_as_a_cube_is`

**Cost.** None.
