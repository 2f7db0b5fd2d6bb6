# A dead antenna is kept beside a bright source

State: open. 6f4d27a4 keeps it too.

Found by: an independent review of [the test for dead antennas](dead-antenna-drowns-an-image.md).

**How it shows.** An H5parm gave one of 20 antennas 0.003 of the usual amplitude. Beside a source of 500 sigmas a sample, an ingest kept it and said nothing. A uniform image had about 100 times the noise.

**Cause.** `is_noise` counts the sky's change between channels as noise, and also wants the samples to be twice as large as the sound ones. No fix has been tried yet.

**Test.** `tests/formats/test_applying.py::test_amplified_noise_is_told_beside_a_bright_source` is expected to fail.
