# A source just outside a rectangle was neither cleaned nor subtracted

Script: `rectangle-keeps-a-source-outside`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `selfcal --size 256 --height 96` with 3 Jy at 52 pixels beyond the edge gave up its gains, and ended at 65 times the noise.

**Cause.** Cleaning keeps to the rectangle, but the search for sources outside began at the square around it.

**Fix.** The search begins at the rectangle's edges. The residual is now at 0.9 times the noise.

**Test.** `tests/science/test_sources_outside.py::test_a_source_beside_a_rectangle_is_subtracted`

**Cost.** None.
