# A beam cube's turned or exchanged axes were read as east and north

Scripts: `promises/beam-cube-axes-ignored`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A cube with `CROTA2 = 30` gave 1.31 Jy for a point of 1 Jy. One with declination first, or with frequencies in kHz, gave a blank image.
**Cause.** Only the diagonal of the header's matrix was read, and neither the axes' names nor the unit of frequency.
**Fix.** Turned, exchanged, slanted and galactic axes are refused. The unit of frequency is read.
**Test.** `tests/test_primary_beam.py::test_a_cube_with_other_axes_is_refused`
**Cost.** None.
