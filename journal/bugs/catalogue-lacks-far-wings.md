# With a very wide beam, the catalogue was measured in an image whose wings were cut off

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** The lead was tried on drawn pairs of points, in 512 pixels with beams of 120 to 280. Of 40 pairs, 9 were not listed as two rows, against 1 in the complete image. With the real command and a beam of 189 pixels, a listed peak was 1.6e-3 below the image's.

**Cause.** [The far wings](wide-beam-is-cut-off.md) were added to each facet only after its boxes had been searched for sources. The cut left steps, which passed for peaks. The spectral indices lacked the wings too.

**Fix.** Each box is completed, with its margin, before anything is measured in it. That replaces the completion of the whole facet.

**Test.** `tests/operations/test_residual.py::test_sources_are_listed_from_the_image_that_has_the_wings_of_a_wide_beam`

**Cost.** With a beam of over 85 pixels, restoring takes more FFTs, since they now cover the margins and the indices. They are made for one box at a time, to bound the memory. A neighbour's wing now pulls a source's position, as it does with a narrower beam: by 0.04 beams for a point 1.3 beams from one that is 2.5 times as bright.
