# Gains made up for a bright point just past the last pixel

State: fixed. Found by: `python -m benchmarks.no_harm 861029 861030`.

**How it showed.** The image's error was 1.66 sigmas, where cleaning alone gives 1.23. A point between the last two pixels did the same.

**Cause.** A model can only extrapolate to such a point, and the gains' amplitudes made up for its excess.

**Fix.** The survey [counts it as outside](../points-on-the-edge.md) if it is further from any pixel than its place is uncertain. The error is 1.03.

**Test.** `test_gains_do_not_make_up_for_a_point_just_beyond_the_last_pixel`, and the two after it in `tests/science/test_no_harm.py`.

**Cost.** Such a point is in the gains and the restored image, but not in the model. A run from a starting model is as before.
