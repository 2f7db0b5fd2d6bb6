# A branch forgot its parent's lines and flares

Script: none. State: fixed.

Found by: an independent review of commit 61a1122a, by reading.

**How it showed.** A parent with a flare of 0.3 Jy ended 1.2 times the noise from the truth. Its branches ended at 13 times, with the flare 19% too faint. With a line, they went from 1.3 to 1.6 times.

**Cause.** A branch copied the sources outside, but nothing else that the survey had found. Its model lacked the flare, so the gains and cleaning fought over it. Nor did it ever look for a faint flare.

**Fix.** It copies the lines and flares that its parent was subtracting at the end of that cycle, and from there measures and seeks them as any run does. A branch with no cycles also takes over the faint lines, without whose channels it fits its `continuum`. `--no-outside` leaves them all out.

**Test.** `tests/science/test_sources_outside.py::test_a_branch_takes_over_its_parents_line_or_flare` and `test_a_branch_with_no_cycles_fits_its_continuum_without_faint_lines`

**Cost.** Such a branch reads the data once more before each cycle, as its parent did.
