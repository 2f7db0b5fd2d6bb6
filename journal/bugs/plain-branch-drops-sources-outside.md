# A branch with plain solves dropped its parent's sources outside, and diverged

Script: `plain-branch-drops-sources-outside`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `selfcal --from RUN:2 --bands 2` raised the noise 52 times, went back to its parent's gains, and gave advice that could not help.

**Cause.** Only a chain of gains holds sources outside, and the first plain table took its place. A run whose last cycle alone was plain lost what its earlier cycles had found in the same way.

**Fix.** Plain solves have never subtracted such sources, so that branch is refused before any work, and is told to refine or to give `--no-outside`. No cycle searches for them if a plain one follows.

**Test.** `tests/science/test_sources_outside.py::test_a_branch_keeps_only_the_directions_that_its_settings_ask_for` and `test_no_cycle_finds_sources_that_a_later_plain_solve_would_drop`

**Cost.** Gains in several bands cannot be had together with a subtracted source. A chain's bandpass and slopes serve instead.
