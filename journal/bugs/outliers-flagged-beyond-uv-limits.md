# An export flagged sky beyond its run's uv limits

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** After `selfcal --max-uv`, `--to-ms` flagged samples beyond the limit in a set with no interference. The lead gave about 3%. In a trial with sky that only the excluded baselines see, it flagged 0.37% of those beyond `--max-uv` and none within, and 0.75% of those below `--min-uv` against 0.004% of the rest.

**Cause.** A pass looks for outliers among all its samples, before the imaging weights leave some out. The model is not fitted beyond the limits, so the residuals there hold sky. That changes no image, but the export flagged all that the pass had found. The check that outliers are not sky could not see these, since it images them with the same limits.

**Fix.** The export marks outliers only within the run's limits, in wavelengths and in metres. The passes are unchanged. Both trials now flag nothing beyond the limits, and as much within them as before.

**Test.** `tests/client/test_marked_outliers.py::test_none_is_marked_beyond_the_uv_limits_of_the_run`

**Cost.** Real interference beyond the limits is no longer flagged. An image applies a limit in wavelengths to whole cells of its weights' grid, and the export to each sample, so an outlier within a cell of the limit can be rejected and not flagged. A taper is no limit, however little weight it leaves.
