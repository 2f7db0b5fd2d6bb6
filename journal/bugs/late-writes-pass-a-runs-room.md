# A worker that was given up can still store more than was kept for its run

Scripts: none. State: open. No fix is possible while a store takes any put.

Found by: `tests.simulation.room`.

**How it shows.** A gridder is paused just before a put. Its unit is done again, and the run fills its room. The first put then arrives, so the run stores more than was kept for it, and another run may have to wait.

**Cause.** No store can refuse a put for being late, and the coordinator cannot tell a late put from one that will never come.

**What was tried.** A slack of a half, and then of a quarter, was passed in the simulation too. Room for any fixed number of late puts is passed by one more, and waiting for them would let one dead worker stop a run.
[Looking at the room before each repeat](orphans-take-a-runs-room.md) covers whatever has arrived by then, and so every crash.

**What holds.** Each such attempt stores one result at most. It is freed when its run next lacks room, or ends. So every accepted run still ends, which the campaign checks in a store that never grows for orphans.

**On the real system.** In the tight campaign of seed 9103, a clean's copy of its PSF found the store full once, 90 ms after the pass before it had ended, and four seconds after a change of leader. Every run ended.
The logs do not show what held the room. The run saved checkpoints every 0.2 s, which may use its later steps' room, so the likeliest is one that was still being written when its pass ended.
Tracing this showed that such a copy would have waited for ever, since no pass had begun that could look for orphans. Its step now begins again after 15 s, as `test_orphans_are_freed_if_a_step_has_no_room_even_to_prepare` checks.

**Test.** `tests/simulation/test_room.py::test_a_late_write_stays_within_its_runs_room` is expected to fail.
