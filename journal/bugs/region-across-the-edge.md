# A region that crosses the image's edge fails the run

State: fixed.

Found by: an independent review of commit 54157aa3. 61a1122a has it too.

**How it showed.** With one circle of `--regions` across the edge, a self-calibration or a solve failed with "could not broadcast input array". A solve of two passes completed, with gains that nothing could read.
If the circle's centre was outside, a source inside it got no gains, and its name went to an artefact.

**Cause.** The patches inside and a peak outside both took the region's name in the same pass. The next pass kept one direction for each name, but the gains of both.

**Fix.** Both sides of every region are tried, and the brighter gets the name. A fainter source outside is then subtracted as one that no region names, unless it has under 3% of the other's flux.

**Test.** `tests/operations/test_refine.py::test_a_region_across_the_edge_names_its_brighter_side`.

**Cost.** If the side outside is the brighter, the sources inside have gains of their own only by `--directions`. Gains that were stored with the fault must be solved again.
