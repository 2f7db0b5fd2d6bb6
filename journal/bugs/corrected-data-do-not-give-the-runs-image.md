# A self-calibration's corrected data do not give its image

State: open. 61a1122a did not have it.

Found by: a check of the promises against [the fix for variable sources](light-curves-go-to-the-wrong-uses.md).

**How it shows.** The exported corrected data of a self-calibration keep the sources' light curves, which its own image lacks. So another imager does not get the run's image from them to 1e-6. A steady sky under a turning beam images 1.85 times worse than from an export of 61a1122a.

**Cause.** That export alone takes other gains than its run applied.

**Fix.** None yet. Export an `invert --gains` of all the times instead.

**Test.** `tests/client/test_light_curves.py::test_a_selfcals_corrected_data_are_those_that_it_imaged` is expected to fail.
