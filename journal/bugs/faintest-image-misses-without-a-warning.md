# An image under 1e-5 of its input missed without a warning

Found with `benchmarks.fuzz_cancelling`, seed 802377. State: fixed.

Found by: the fuzzer of results that partly cancel, in one of 3,000 cases.

**How it showed.** Imaginary visibilities on baselines of under a cell gave an image of 3e-6 of their size. It was made again with a finer kernel, and was then off by 1.8e-6. So faint a result may miss, but its run should warn, and this one did not.

**Cause.** The error was 3.9e-12 of the input, and smooth across the image. The estimate was 2.3e-12, since two rows are too few to show a source, and for one that may be hidden it allowed only the kernel's own error along one axis.
The finest kernel is limited [by its window instead](../checked-predicts.md#the-finest-kernel), at up to 9e-12. The first guess, that the allowance for a source that shows was too low, was not enough.

**Fix.** No image is held to be better than 1e-11 of a source that its samples show or could hide. An invert in one process now judges its repeat in the same way as a run does, and not by a forecast.

**Test.** `tests/coordinator/test_cancelling.py::test_an_image_that_is_too_faint_for_the_finest_kernel_says_so`

**Cost.** Some images under 1e-5 of their input warn although they are right.
