# A self-calibration failed if the first major cycle of cleaning alone diverged

Scripts: `selfcal-fails-after-a-first-divergence`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** With `--gain 1 --mgain 1` on a sparse, wide field, the run warned that cleaning had diverged, and then failed with an `AssertionError`. There was no image. 107ac8a fails alike.

**Cause.** Every round of cleaning alone had been discarded, and `clean_without_gains` went on to solve against no model.

**Fix.** The run now ends without gains, and says why. It gets its image and its model [as a plain clean does](first-cycle-diverges-and-leaves-no-model.md).
The test is for a model, and not for finished rounds, so a forecast still includes the later cycles.

**Test.** `tests/workflows/test_comparison.py::test_a_run_ends_without_gains_if_the_first_major_cycle_of_cleaning_alone_diverges`.

**Cost.** None.
