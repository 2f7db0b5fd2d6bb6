# A transmitter's interference passes for sky, and is put back for the final clean

Script: `outliers/selfcal-takes-interference-for-sky`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A transmitter filled one of 32 channels in a third of the dumps of 30 antennas. The run said "Some outliers are sky", and ended at 4.2 times the thermal noise, where `111f88ec` gave 1.0.

**Cause.** The [test for sky among the outliers](../sky-among-outliers.md) took every baseline's phase to be independent. Our simulators made such interference, but a real transmitter has one phase for each antenna.
The pixels of one dump's image are then exponentially distributed, and not normally, so the highest of them passed for a flare.

**Fix.** A fringe must also be [unlike a transmitter's](../sky-among-outliers.md#transmitters): `science/calibration/transmitters.py`. The script now gives 0.98.

**Test.** `tests/science/test_sky_among_outliers.py::test_a_transmitter_is_not_spared_and_a_line_beside_it_is`, and the first two tests of `tests/science/test_changing_skies.py`.

**Cost.** One small fit for each bin that passes the older test. On about eight antennas or fewer, one dump of a transmitter can fit a place in the image as well as a flare does, and is then kept.
