# A solve's export flagged sky below its `--min-uv`

Scripts: `solve-flags-sky-below-its-min-uv`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** A set with no interference had a point and clumpy extended sky. After `solve --model POINT --min-uv 400 --refine 1 --outliers 3.6`, an export flagged 42 of the 8,803 samples below the limit, and 3 of the 61,853 above.
At first only the guide was changed. But the user has said that the model may lack the sky of those baselines, so it is wrong to flag them for differing from it.

**Cause.** [The fix for a run's uv limits](outliers-flagged-beyond-uv-limits.md) read only those of its imaging weights, and a solve has none. Its own residual image left the same samples out.

**Fix.** `Subtraction` rejects nothing below a given length. A solve's residual image and its export both give it the solve's limit, so they still agree. The gains are unchanged, since they never used those samples.
Self-calibration is unchanged too, as its model is fitted to all the baselines that it images. The script now flags none below the limit, and the same 3 above.

**Test.** `tests/client/test_marked_outliers.py::test_none_is_marked_beyond_the_uv_limits_of_the_run` and `tests/operations/test_refine.py::test_a_solves_image_keeps_the_outliers_below_its_min_uv`.

**Cost.** Real interference below the limit stays in that image and in the export. The export of an earlier version's solve keeps those samples too, though its stored image lacks them.
A solve's workflow and its last step have the new field `min_uv`.
