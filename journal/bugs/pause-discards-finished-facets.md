# A pause discards finished facets while another is being rebuilt

Scripts: `pause-discards-finished-facets`. State: open.

Found by: an independent tester of the fixes.

**How it showed.** Two of four facets had finished when the other two were lost, and the run was paused a second later. It then had to grid every unit again. No answer was wrong, and progress did not overstate.

**Cause.** A facet that has every unit is transformed in place, and its tile is named only by the step's last commit. It has no newer checkpoint, and can no longer make one.

**Fix.** None. Saving each whole facet first would write every grid once more in every pass, and a pause that waited for the pass could take hours. A checkpoint that names a finished tile would mend it. That changes the commit protocol, and was found too late to be tried safely.

**Test.** `tests/scheduler/test_schedules.py` has `test_a_pause_loses_no_facet_that_has_finished`, which is expected to fail.

**Cost.** None.
