# A flagged plane's model passed for an empty sky, if it was exported by name

Script: `f7_blank_plane`. State: fixed.

Found by: an independent review of commit 81e25314.

**How it showed.** `export --products` wrote the models of a cube's three planes, of which one had no data. A predict from those files gave 0 Jy in its channels, where the files of `-o` gave 2.9.

**Cause.** Two functions labelled an image's file, and only that of a whole series said that a plane had no data.

**Fix.** One function labels every such file, and so notes [a plane's borders](channels-take-the-next-planes-model.md) too.

**Test.** `tests/cubes/test_own_models.py::test_a_cubes_model_leaves_its_residual_and_fills_only_a_plane_without_data`
