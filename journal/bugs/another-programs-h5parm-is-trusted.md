# Another program's H5parm was trusted

Scripts: files/h5parm-whose-directions-are-far-away-is-applied, guards/an-h5parms-damaged-axes-give-wrong-gains, files/tec-with-an-offset-of-no-frequency-gets-bad-advice, guards/absurd-values-are-accepted-and-then-fail. State: fixed.

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** An axis with a NaN, or one entry short, gave images that were 10 to 49% wrong. Directions in degrees, or those of another field, were applied by whichever was nearest. A TEC whose offset had no axis of frequency was refused with advice that dropped the TEC. Uploaded gains that were all flagged, or had a clock of 1e300 s, failed their runs.

**Cause.** Nothing compared the axes with the values, or the directions with the field, or looked at an upload's numbers.

**Fix.** `formats/h5parm/checking.py` checks each chosen table and the places of its directions, on the one path by which every reader opens a file. The service checks an upload's values as it is committed, a tile at a time. As a run is submitted, some direction must lie within two beams of its image, of the pointing or of a listed source. A phase is an offset unless it varies with frequency.

**Test.** In `tests/formats/test_applying.py`, `test_an_axis_that_does_not_fit_its_values_is_refused` and the three that follow. In `tests/uses/test_regional_gains.py`, `test_directions_that_are_all_far_from_the_sky_of_a_job_are_refused` and `test_values_that_no_run_could_apply_are_refused_at_their_commit`.

**Cost.** A commit of gains reads its tiles once.

**Not covered.** The file of a neighbouring beam that overlaps the field passes. So does one whose directions each have gains, but never the same ones; its image then fails for lack of data.
