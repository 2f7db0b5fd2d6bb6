# An image under 1e-5 of its input missed without a warning

Found with `benchmarks.fuzz_cancelling`, seed 802377. State: open.

Found by: the fuzzer of results that partly cancel, in one of 3,000 cases.

**How it showed.** Imaginary visibilities on baselines of under a cell gave an image of 3e-6 of their size. It was made again with a finer kernel, and was then off by 1.8e-6. So faint a result may miss, but its run should warn, and this one did not.

**Cause.** It has not been traced. The likely one is that `_ALIASED` in `science/amplitudes.py` allows 0.07 of the kernel's accuracy, while the finest kernel errs by up to 0.2 of it at a facet's corner.

**Fix.** None has been tried.

**Test.** `tests/coordinator/test_cancelling.py::test_an_image_that_is_too_faint_for_the_finest_kernel_says_so` is expected to fail.
