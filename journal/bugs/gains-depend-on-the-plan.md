# Refined gains depended on the cluster if the band was stored in several sub-bands

Scripts: none; it is a sibling of [`promises/outliers-depend-on-memory`](outliers-depend-on-memory.md). State: fixed.

Found by: not recorded.

**How it showed.** With 4,100 channels and little signal, single gains differed by up to 0.2 between a plan of one unit and one of many.

**Cause.** A refinement judges its noise by the scatter of the rows' sums. It joined the sums of a row that lay in several chunks if one unit had them in a row, and the plan chose the units. Leaving the sums apart was tried first. But sky that the model lacks is alike in a row's sub-bands, so it then counted for too little as noise. A chain of three windows was 1.04e-3 wrong after five steps where it had been 0.88e-3, and `galaxy` (seed 402) had an artefact of 22 sigma where it had 18.

**Fix.** Consecutive chunks of the same rows make a *bundle*, which is halved until it is no larger than a neighbourhood. That depends on the table of chunks and the run's settings alone. A plan that refines cuts its units between bundles, and a gridder joins sums within a bundle and nowhere else. So short rows, along which the missing sky changes least, are joined across the whole band. `galaxy` (seed 402) then took 11 reads and had a worst artefact of 11 sigma, as it did just before the fix, and its error was 1.30 times the noise where it was 1.34.

**Test.** `tests/operations/test_any_plan.py::test_gains_do_not_depend_on_which_unit_has_a_rows_other_channels`, `tests/planning/test_bundles.py`. The first replaces an expected failure that dealt out single chunks, as no plan that refines now does. It compares the planner's coarsest and finest units at the same tolerance, for three observations in place of one.

**Cost.** A plan has the new field `bundles`, and a gridder's `grid` has a new argument. In five self-calibrations the least memory for a gridder rose by up to 39 MiB for a flat model, 80 MiB with 8 sub-bands and 170 MiB with 32. All still fit in 1 GiB. A table of over 100,000 chunks has no bundles, and nor has a plan that an earlier version stored, so their sums are not joined.

**Review.** An independent review compared the gains of one large gridder with those of 64 small ones, in two observations that had both bundles and chunks cut into parts. They differed by at most 3.1e-7.
The replacement is as strict: its first case has the old data and tolerance, and fails if bundles are taken out. `tests/support/plans.py`, `tests/support/inline.py` and `tests/simulation/chains.py` only pass bundles on as the coordinator does, and no limit changed.
