# A worker that was given up can still store more than was kept for its run

Scripts: none. State: open. No fix is possible while a store takes any put.

Found by: `tests.simulation.room`.

**How it shows.** A gridder is paused just before a put. Its unit is done again, and the run fills its room. The first put then arrives, so the run stores more than was kept for it, and another run may have to wait.

**Cause.** No store can refuse a put for being late, and the coordinator cannot tell a late put from one that will never come.

**What was tried.** A slack of a half, and then of a quarter, was passed in the simulation too. Room for any fixed number of late puts is passed by one more, and waiting for them would let one dead worker stop a run.
[Looking at the room before each repeat](orphans-take-a-runs-room.md) covers whatever has arrived by then, and so every crash.

**What holds.** Each such attempt stores one result at most. It is freed when its run next lacks room, or ends. So every accepted run still ends, which the campaign checks in a store that never grows for orphans.

**Test.** `tests/simulation/test_room.py::test_a_late_write_stays_within_its_runs_room` is expected to fail.
