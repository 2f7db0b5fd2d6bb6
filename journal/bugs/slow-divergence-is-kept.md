# A clean that diverged slowly gave its worst image

State: partly fixed.

Found by: the trials of [Gaussians in wide fields](wide-field-gaussians.md).

**How it showed.** One clean ended with a residual of 620 times the thermal noise, and no warning. Another ended at 164 times, and advised more major cycles.

**Cause.** A major cycle counted as diverged only if it doubled the peak. Ten that each raised it by less were all kept.

**Fix.** At its end, a plain clean goes back to the major cycle with the least rms, and warns, if it has 1.2 times that rms and a higher peak. A rise that stays within 1.2 times the thermal noise does not count.
It does not stop sooner, since a residual that rises can fall again. A cube's plane keeps that major cycle and its last three, in place of its last four. The second clean above now ends at 8.8 times the noise.
Self-calibration, which deletes its older images, keeps its own rules.

**Test.** `tests/workflows/test_cycles.py::test_a_clean_whose_residual_grows_slowly_ends_at_its_best_major_cycle` and `tests/cubes/test_planes.py::test_planes_that_reach_the_horizon_end_at_their_best_major_cycle`.

**Cost.** Such a run restores twice.

**What is open.** If the horizon crosses the field of a snapshot, the array is a line there, and even points diverge slowly. Four such skies end at 1.1 to 7.8 times the noise, with the warning.
Scaling each major cycle by its best step was not tried. One step for the whole image would be set by the horizon, and would hold back all the rest. A PSF for each part of the image is the likely remedy.
The expected failure is `test_points_do_not_diverge_in_a_snapshot_whose_field_holds_the_horizon`.
