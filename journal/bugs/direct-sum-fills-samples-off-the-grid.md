# A direct sum filled samples that were off the grid

State: fixed.

Found by: the independent audit of the promises, by reading and in its soaks.

**How it showed.** A predict of a model with listed sources gave values to samples that it counted as off the grid, which must be 0. If the model had pixels too, those samples held the sources without the pixels.

**Cause.** The sum was added to every sample. The client hid that when it chose the pixels itself, since it then leaves no sample off the grid.

**Fix.** `add_sources` takes the model's pixel, and leaves such samples alone.

**Test.** `tests/transform/test_direct.py::test_a_sample_that_is_off_the_grid_stays_0`.
