# A source list was predicted wrongly on long flagged baselines

Scripts: `accuracy/list-wrong-on-flagged-baselines`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A flagged remote station's `MODEL_DATA` were 6e-3 wrong, or 0.

**Cause.** The pixels were chosen for at most four times the longest unflagged baseline.

**Fix.** A predict's pixels suit every row, except flagged ones that are longer than both the Earth's diameter and four times the longest unflagged baseline.

**Test.** `tests/service/test_models.py::test_a_list_is_predicted_on_pixels_that_suit_flagged_baselines_unless_they_are_wild`

**Cost.** The image may be much larger, and is refused if the cluster cannot hold it. That includes sets whose flagged rows have false but earthly coordinates.
