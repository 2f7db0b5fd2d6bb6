# A DS9 point beside its source got no gains

Scripts: `region-point-beside-its-source`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** A point two pixels from a source was dropped in silence.

**Cause.** A point stood for a circle of two pixels.

**Fix.** It reaches as far as a patch does, which is eight pixels. The command names any region that got no gains.

**Test.** `tests/science/test_patches.py::test_a_point_placed_by_eye_finds_the_source_beside_it`, `tests/test_ordinary_files.py`
