# Deleting an observation changed the H5parm of its run

Scripts: `deleting-an-observation-changes-its-h5parm`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A refined solve's H5parm had 256 frequencies, and 17 once the observation had been deleted. Its phases then erred by up to 11 degrees, with no warning.

**Cause.** The export asked the observation for its channels and dumps, and without it made do with a coarse sample.

**Fix.** A table of gains keeps its data's channels, and the ends of the dumps that it left out. The export reads only those.
An earlier version's table still asks its observation. If that has gone, a refined table, or one of selected channels, is refused until the set is ingested again under its name.

**Test.** `tests/client/test_exports.py::test_an_h5parm_is_the_same_once_its_observation_is_deleted`

**Cost.** Up to 19 bytes for each channel, in each solve's settings and manifest.
