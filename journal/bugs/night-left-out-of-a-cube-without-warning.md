# A night could fall beyond a cube in silence

Script: `night-left-out-of-a-cube-without-warning`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Two nights, six months apart, were ingested as one observation. One of them lay wholly beyond the aligned planes, and the run did not give the promised warning.

**Cause.** Each observation was tried only at its middle dump.

**Fix.** An observation is cut into nights wherever it pauses for six hours. Each is tried with the windows that it recorded, and the planes are those of the first. So nights give the same cube and the same warning, however they were ingested.

**Test.** `tests/cubes/test_frames.py::test_a_night_that_is_left_out_is_warned_of_though_it_shares_its_observation`

**Cost.** The planes of such an observation may lie elsewhere than before.
