# A self-calibration without cycles left its starting model out of the image

Scripts: `selfcal-without-cycles-drops-its-model`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** After e2d7d7e, `selfcal --model m.fits --cycles 0` completed, and its restored image lacked every source of the model. No release had the bug.

**Cause.** The first residual of such a run has the same name as the dirty image from which [a final clean begins again](lower-residual-worse-image.md), and was taken for that.

**Fix.** They are told apart by whether the step subtracts a model.

**Test.** `tests/workflows/test_comparison.py::test_a_run_without_cycles_cleans_on_from_its_starting_model`

**Cost.** None.
