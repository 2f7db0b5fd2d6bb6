# Skyfacet's own series of models could lack its end

Scripts: `own-last-sub-bands-missing-unnoticed`, `own-planes-of-two-runs-join-one-model`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Of six planes' files, the last two were absent. `predict --model six` exited 0, with 4.5 times the error in the last channel. After Ctrl-C in a second clean to the same name, it took planes of both runs.

**Cause.** The length of a series, and the run that wrote it, were read only from WSClean's command. So the last planes of an earlier, longer run were taken in too.

**Fix.** `FitsModel.series` gives the run and the count for either imager, and both checks use it.

**Test.** `tests/cubes/test_own_models.py::test_a_series_must_be_whole_and_of_one_run`

**Cost.** None. To use only some planes, name them by a pattern.
