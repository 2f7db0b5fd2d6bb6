# A pause discards finished facets while another is being rebuilt

Scripts: `pause-discards-finished-facets`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** Two of four facets had finished when the other two were lost, and the run was paused a second later. It then had to grid every unit again. No answer was wrong, and progress did not overstate.

**Cause.** A facet that has every unit is transformed in place, and its tile is named only by the step's last commit. It has no newer checkpoint, and can no longer make one.

**Fix.** A pass that stops [saves each finished facet as a checkpoint](../finished-facets.md) that holds its result.

**Test.** `test_a_pause_loses_no_facet_that_has_finished` in `tests/scheduler/test_schedules.py`, and `tests/simulation/test_pausing.py`.

**Cost.** Such a pause reads each finished tile once, and writes it twice. Other passes pay nothing.
