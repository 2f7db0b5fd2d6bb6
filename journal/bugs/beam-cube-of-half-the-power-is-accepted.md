# A beam cube of any scale was accepted

Script: `beam-cube-of-half-the-power-is-accepted`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A cube that was 0.5 at its origin doubled every corrected flux.

**Cause.** Only its greatest value was checked, and that only from above.

**Fix.** Each plane must be within 5% of 1, at its origin or at its peak. A picture that rises towards its edge lacks the pointing, and cannot be judged.

**Test.** `tests/formats/test_beam_cube.py::test_any_other_cube_is_refused`

**Cost.** A cube that is scaled to the zenith, or to its whole band, must be scaled again.
