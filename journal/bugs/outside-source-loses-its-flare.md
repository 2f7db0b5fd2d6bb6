# A source outside the image lost its flare to its gains

State: fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** A source of 3 Jy just outside a self-calibration's image flared by 3 Jy. `dynspec --gains RUN --subtract RUN` at its place was flat, with no warning. 61a1122a does the same.

**Cause.** Its own gains hold its changes, and the correction subtracts it with them. Only sources within the image were left their light curves.

**Fix.** A dynamic spectrum also leaves the light curve of any such source that lies at one of its places. So does an image of some of the times that has `--subtract`, for the sources on its pixels. The run states which they are, and its export leaves the same. Other sources outside stay wholly subtracted, since their sidelobes would pass for changes elsewhere.

Snapshots that are cleaned without `--subtract` [restore the source with its changes](snapshots-restore-a-constant-outside-source.md). An export that peels the source says so, and `--no-peel` keeps all of it.

**Test.** `tests/coordinator/test_directions.py::test_a_dynamic_spectrum_of_a_subtracted_source_has_its_flare`, and the two tests that follow it

**Cost.** A stored chain has one more field. The other places or pixels of such a run see the sidelobes of that source's changes.
