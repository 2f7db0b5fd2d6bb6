# An earlier version's gains of a set in TAI were applied 37 s out of step

Scripts: `earlier-gains-of-a-set-in-tai-are-37-s-off`. State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** After an upgrade, the same `invert obs.ms --gains RUN --interval 40 160` gave 0.586 Jy for a point that had had 0.987.

**Cause.** [A new ingest converts to UTC](times-in-tai-are-labelled-utc.md), while the stored gains kept the file's own times. Nothing compared the two clocks.

**Fix.** Gains are refused if only one of their data and the new data had its times converted, unless the new data are among those that were solved on. The refusal offers the run's H5parm, which is on the file's own clock and gives the same image.
Shifting the gains was the other way. But format 4 did not record a file's scale, so its offset of 0 may mean UTC or TAI, and the shift would be a guess.

**Test.** `tests/client/test_exports.py::test_gains_on_a_files_own_clock_are_not_applied_to_its_times_in_utc`

**Cost.** Such a job must solve again, name the earlier observation, or go by way of an H5parm. Gains also do not pass between a set in TAI and a copy of it in UTC.
