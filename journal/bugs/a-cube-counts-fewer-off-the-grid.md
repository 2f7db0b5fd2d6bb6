# A cube counts fewer samples off the grid than a plain invert

State: fixed. Found by: [an independent review](../review-of-packing-and-lattices.md). 513317c5 gives the same counts.

**How it shows.** `standin` with `size=256 antennas=60 channels=96 dumps=8 reach=2.5 flagged=0.1` and seed 3 reports `off_grid` as 264,014 for one image or three sub-bands. With 24 sub-bands or 8 intervals it reports 257,194.

**Cause.** The run's count was the sum of its planes'. The scatter leaves rows that have no weight out of the planes' pieces, so no plane saw them. They have no weight, so no image depended on it.

**Fix.** The scatter counts the samples that are off the grid, as it did already where planes share samples. A plane's own manifest still counts among the samples that it was sent.

**Test.** `test_flagged_rows_off_the_grid_are_counted_as_for_one_image`, in `tests/cubes/test_planes.py`.
