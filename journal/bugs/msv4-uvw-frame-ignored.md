# An MSv4's UVW were turned from B1950 although they were in J2000

Scripts: `msv4-uvw-frame-ignored`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** With a phase centre in B1950 and UVW in J2000, the image was turned about its centre, and was 0.10 from the MSv2's.
The tester also saw that the baseline between two antennas of one name was dropped as an autocorrelation.

**Cause.** The attribute `frame` of UVW was not read. An MSv4's baselines know their antennas only by name.

**Fix.** Both kinds of set choose the turn by one function. A baseline between two antennas of one name is refused.

**Test.** `tests/formats/test_msv4.py::test_baselines_are_turned_as_their_originals_are`, `test_two_antennas_of_one_name_are_refused_if_they_have_a_baseline`

**Cost.** Such antennas must be renamed.

**What is left.** Observations that were ingested from such sets must be ingested again. Two antennas of one name that have no baseline, as when one was moved, count as one antenna.
