# A source outside the image lost its flare to its gains

State: partly fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** A source of 3 Jy just outside a self-calibration's image flared by 3 Jy. `dynspec --gains RUN --subtract RUN` at its place was flat, with no warning. 61a1122a does the same.

**Cause.** Its own gains hold its changes, and the correction subtracts it with them. Only sources within the image were left their light curves.

**Fix.** A dynamic spectrum also leaves the light curve of any such source that lies at one of its places. Other sources outside stay wholly subtracted, since their sidelobes would pass for changes elsewhere.

**What is left.** Wider snapshots with `--subtract` still lack the changes, and now say so. The same remedy would serve, but their exported residual must then use the same gains, and there was no time to test that. `test_snapshots_that_subtract_the_sky_have_a_subtracted_sources_flare` is expected to fail. Exported data lack the changes too. Snapshots that are cleaned without `--subtract` [have them](snapshots-restore-a-constant-outside-source.md).

**Test.** `tests/coordinator/test_directions.py::test_a_dynamic_spectrum_of_a_subtracted_source_has_its_flare`

**Cost.** A stored chain has one more field. The other places of such a run see the sidelobes of that source's changes.
