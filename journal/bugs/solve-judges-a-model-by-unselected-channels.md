# A solve judged its model by channels that were not selected

Script: `solve-judges-a-model-by-unselected-channels`. State: fixed.

Found by: an independent review of the fixes to commit 61a1122a.

**How it showed.** `solve --spw 0` refused a cube of that window as too little of the band, which `invert --subtract` took. 61a1122a did so too.

**Cause.** The model was checked before the observation had its selection.

**Fix.** It has the selection first, as in the other jobs.

**Test.** `tests/cubes/test_frames.py::test_a_models_planes_must_cover_the_selected_channels_in_their_own_frame`

**Cost.** None.
