# Some channels took the next plane's model

Script: `f3_edge_planes`. State: fixed.

Found by: an independent review of commit 81e25314.

**How it showed.** Channels of 8 MHz ended at 1,256 MHz, and those of 1 MHz began at 1,256.5. A cleaned cube's model files were subtracted from its own data. One plane was 0.03 Jy/beam from the run's residual, with no warning.

**Cause.** The files gave only each plane's middle and width, and a border was put halfway between two planes' edges. That lay beyond two narrow channels. One file of a cube has a single width, so two unequal planes erred likewise.

**Fix.** The files of a cube's model now note the borders, in their HISTORY, and those are used between planes that were neighbours. Other files are read as before, so export an older model again.

**Test.** `tests/cubes/test_own_models.py::test_each_channel_keeps_its_plane_where_wide_ones_overlap_narrow_ones`
