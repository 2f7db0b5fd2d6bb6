# Refining unflags antennas that were dead for a part of the track

Scripts: `refining-unflags-a-partial-outage`. State: open.

Found by: an independent tester of the fixes to calibration.

**How it showed.** Twelve of 20 antennas were dead for 9 of 12 dumps, in noisy data. The plain solve flagged 99% of the dead samples, and `--refine 4` unflagged 95 to 100% of those.
The corrected data then held 0.43 of the sky's flux, with no warning, for each of three seeds. 1ba19d1 unflags them too.

**Cause.** By reading, `_flags` holds each solution against the median of all, and [trusts the earlier flags](refining-unflags-dead-antennas.md) only if they cover over half of the table. Here they cover 45%, and the dead solutions pull the median down.

**Fix.** None has been tried, since it was found too late to test one. The next thing to try is to take the median only over the solutions that were good before, whatever their share.

**Test.** `tests/operations/test_refine.py::test_refining_keeps_the_flags_of_antennas_that_are_dead_for_a_part_of_the_track` is expected to fail.
