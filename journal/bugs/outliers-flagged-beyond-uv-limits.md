# An export flagged sky beyond its run's uv limits

Scripts: `export-keeps-interference-at-the-uv-limit`. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** After `selfcal --max-uv`, `--to-ms` flagged samples beyond the limit in a set with no interference. The lead gave about 3%. In a trial with sky that only the excluded baselines see, it flagged 0.37% of those beyond `--max-uv` and none within, and 0.75% of those below `--min-uv` against 0.004% of the rest.

**Cause.** A pass looks for outliers among all its samples, before the imaging weights leave some out. The model is not fitted beyond the limits, so the residuals there hold sky. That changes no image, but the export flagged all that the pass had found. The check that outliers are not sky could not see these, since it images them with the same limits.

**Fix.** The export marks outliers only within the run's limits, in wavelengths and in metres. The passes are unchanged. Both trials now flag nothing beyond the limits, and as much within them as before.

**Test.** `tests/client/test_marked_outliers.py::test_none_is_marked_beyond_the_uv_limits_of_the_run`

**Cost.** Real interference beyond the limits is no longer flagged. A taper is no limit, however little weight it leaves.

**Review.** An independent tester of the fixes showed that the first form of this fix left interference just beyond a limit, which an image takes in because it judges whole cells. The exported data's image was 16 times as noisy as the run's.
The export now allows a cell's diagonal beyond each limit, and the test demands exactly that.

The same tester saw [a solve's export flag sky below its own limit](solve-flags-sky-below-its-min-uv.md).
